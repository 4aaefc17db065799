# K9: a read-only shared mapping goes stale

State: partly fixed

**How it showed.** The service read old bytes after it had unlocked the file or closed the descriptor, or after another process had changed the file in spite of the lock.
**Cause.** The mapping is a copy, which was kept after the lock that justified it had gone, and which nothing told of other writers.
**Fix.** Before an unlock or a close, and after any change to the file that is not applied to the copy, the real mapping takes its place, in a hole that lasts until it is unmapped (`guest/runtime/reprise_mirrors.go`). bbolt unmaps first, and stays exact. Another process's change has the same effect from the next poll on (`live/writers.go`). Fanotify reports its writes. Each poll also compares the file's time of modification with what this process's own writes left, which shows stores through a mapping, and works where fanotify is forbidden. Linux sets that time at the first store to a page since it was written back, so a new shared mapping starts the file's write-back. A process that only opens or reads the file, as a backup does, makes no hole.
**Tried.** What is left is a change that sets no time of its own, and that fanotify does not report. That is a store to a page that the other process can already write, on tmpfs, or until the kernel's own write-back on an overlay or for a page that was being written back; one during a write of this process, or within the same tick before Linux 6.13; and one on a network file system, whose times are not used. A read that comes before the next poll is stale too. In those cases the kernel gives an unprivileged process no sign but the bytes, so only three ways remain, and each was rejected. Comparing the copy with the file before every input reads up to 256 MB. A lease blocks the other process's `open`, or fails it, which harms a live program. Taking any other `open` for a write ends the recording of a database at its first backup, and still misses one that came first. Making no copies would leave bbolt, etcd and raft unrecorded.
**Test.** `TestMappingsAreTheKernels` (`mapped-unlocked`, `mapped-closed`, `mapped-punched`), `TestAMappingShowsAWriterThatIgnoresTheLock`, `TestAMappingShowsStoresThatIgnoreTheLock` and `TestAMappingShowsAWriterWhereFanotifyIsForbidden` in `test/conformance`; for what is left, `TestKnownIssueAMappingOnTmpfsShowsStoresThatIgnoreTheLock` there
**Cost.** Sealed time, for those services, and if another process sets the file's time. One `fstat` a poll for each mapped file, up to 16; two for each write to one, and a report that the driver must read. A shared `mmap` waits for write-back to start, which is recorded as a `readahead` so that no disk fault applies to it (all reasoned).
