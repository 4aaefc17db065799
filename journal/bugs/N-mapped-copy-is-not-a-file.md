# N-mapped-copy-is-not-a-file: the copy of a mapped file differs from a mapping

State: fixed

**How it showed.** Reading past the file's last page gave zeros, where stock Go faults. After a private mapping's descriptor was closed, it did not show later writes to the file, and `MADV_DONTNEED` did not bring the file's bytes back. A file that cannot be mapped, such as one of `/proc`, seemed to be.
**Cause.** The copy is anonymous memory, which was readable throughout, and the file could not be mapped once its descriptor was closed.
**Fix.** The driver makes the real mapping too, outside Go's memory, and moves it into the copy's place when that is needed (`live/mirrors.go`). So a private copy goes on following its file after the close. A copy's pages past the end are inaccessible, and are opened as the file grows. Reading one puts the real mapping there, in a hole, and repeats the instruction, so the kernel decides whether it faults.
**Test.** `TestAMappingShowsItsFile` in `test/conformance`
**Cost.** Twice the address space for such a mapping, and no memory. A private mapping that is made writable after its descriptor is closed is now a hole, as it was before the close (reasoned).
**Checked.** bbolt growing under readers and writers, with `NoGrowSync`, with `Mlock` and on all cores, a file that shrinks and grows beside a large heap, nil pointers and guard pages all behaved as stock Go. Two writes at once did not: [N-mapped-copy-misses-a-concurrent-write](N-mapped-copy-misses-a-concurrent-write.md). By reading, if two threads faulted past the end at once, the second panicked even if the file had grown; it now repeats its read too. `TestOnAllCoresTheRuntimeDropsWhatOnlyAReplayNeeds` in `test/conformance` gives the handler both faults.
