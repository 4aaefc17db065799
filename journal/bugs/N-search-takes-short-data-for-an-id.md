# N: a search takes a short compressed value in base64 for an id

State: fixed

**How it showed.** Up to 64 bytes that were compressed with no magic number (raw deflate, Brotli, a Snappy block), and then written in base64, base32 or hexadecimal, were neither decoded nor named. Nor was a text of under six bytes in such a run.
**Cause.** Such a run looks just like a digest, a token or a trace id, which nearly every message has. See [search-coverage.md](../search-coverage.md).
**Fix.** The three formats are tried on every such run. A short text that is in a run's bytes may be there by chance, so the run is named and not listed. An unread body with a binary type is named even if it has no length.
**Tried.** To name every such run would name every fleet in every search. A short ciphertext cannot be told from a hash by any design, and like a hash it does not hold the text; `docs/windows.md` says so.
Brotli's decoder first ran on a third of all ids, and its allocations made a line with two ids five times as slow to scan. A look at the first block's length now spares it most of them.
**Test.** `TestAShortCompressedValueIsNotTakenForAnID` and `TestAShortTextInAnIDIsNamed`, which failed before; `TestIDsAreNeitherNamedNorFoundByChance`; all in `internal/query/decode`
