# L3: file reads and writes are cut at 1 MB

State: fixed

**How it showed.** One `Read` of a 3 MB file left zeros, and appended records of 3 MB were mixed.
**Cause.** A record holds 1 MB, and the call was shortened to fit it.
**Fix.** The driver makes the whole call once, and reports its outcome 1 MB at a time (`live/long.go`). The log shows consecutive reads or writes, so replay needs no change. Other goroutines run between the parts. A rerun answers each part separately.
**Test.** `TestFileCallsAreTheKernels` (`long-read`, `long-append`) in `test/conformance`
**Cost.** A long read holds a second copy of its bytes until they are handed over (reasoned).
**Checked.** A 3 MB write to stdout, to a blocking pipe, from a goroutine's stack while the collector ran, and to a mapped file: all as stock.
