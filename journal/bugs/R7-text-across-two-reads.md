# R7: find misses text that lies across two reads

State: fixed

**How it showed.** Of 300 ids in one answer from an outside peer, `find` missed the one at the end of the service's buffer.
**Cause.** Each read, write and output was searched alone.
**Fix.** A search keeps the end of each stream for as long as that may begin the text, across checkpoints too, and lists the event that completes it (`inspect/seams.go`). Datagrams are not joined.
**Test.** `TestTextIsFoundHoweverItIsCut` in `internal/query/inspect`; `TestSearchesSeeAllThatWasSaid` in `internal/instrument`
**Cost.** A map lookup for each message in a search (reasoned).
**Checked.** Its test fails without the fix, and its case passes. Bytes that are read ahead of a hijack were missed: see N-bytes-of-no-message.
