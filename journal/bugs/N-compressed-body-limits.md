# N-compressed-body-limits: compressed bodies exhaust a search, or are missed silently

State: fixed

**How it showed.** A gzip body that was cut short was neither searched nor named. Every zstd body of fixed length kept a decoder until the end of the replay, and 32 kB of zstd from any client could make 1 GiB to search or export.
**Cause.** A decoder's last output was discarded, a zstd decoder waited for another frame, and the only limit was 1 GiB for each body.
**Fix.** A decoder ends with its frame. A body that is cut short, expands over 256 times beyond its first MiB, or is the oldest of 1024 unfinished ones is named as not searched.
**Test.** `TestABodyThatIsCutShortIsNamed`, `TestAWholeBodyKeepsNoDecoder` and `TestADecompressionBombIsCutShortAndNamed` in `internal/query/inspect`
**Cost.** The rest of a body that compresses that well is not searched (reasoned).
