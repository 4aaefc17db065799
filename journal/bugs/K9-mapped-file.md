# K9: a read-only shared mapping goes stale

State: partly fixed

**How it showed.** The service read old bytes after it had unlocked the file or closed the descriptor, or after another process had changed the file in spite of the lock.
**Cause.** The mapping is a copy, which was kept after the lock that justified it had gone, and which nothing told of other writers.
**Fix.** Before an unlock or a close, and after any change to the file that is not applied to the copy, the real mapping takes its place, in a hole that lasts until it is unmapped (`guest/runtime/reprise_mirrors.go`). bbolt unmaps first, and stays exact. Another process's change has the same effect from the next poll, or the next call that brings in bytes (`live/writers.go`). Fanotify reports its writes. Each of those also compares the file's time of modification with what this process's own writes left, which shows stores through a mapping, and works where fanotify is forbidden. Linux sets that time at the first store to a page since it was written back, so a new shared mapping starts the file's write-back. A process that only opens or reads the file, as a backup does, makes no hole on a disk. On tmpfs a store may set no time at all, so a shared copy is made only if a lease, taken and given back at once, proves that no other open file can write. That is asked again whenever fanotify reports another process's `open`, and a close by a writer ends the copy. Where fanotify or the lease is forbidden, a shared mapping on tmpfs is real from the start.
**Tried.** What is left is a change that sets no time of its own, and that fanotify does not report. (1) On tmpfs, a store by a process that shares the service's open file, and so its lock, which a lease does not count. Left to try: end the copy when its descriptor is given to a child or sent. (2) A store to a page that another process can already write, until the kernel's own write-back: on an overlay, where `sync_file_range` does not reach the upper file, or if the page was being written back. A lease on an overlay misses a writer that has closed its descriptor, and would make holes of backups in most containers. Left to try: `fdatasync` on a second descriptor, at the cost of a wait for the disk at each `mmap`. (3) A store during a write of this process, or within the same tick before Linux 6.13; one on a network file system, whose times are not used; and one that is read before the next input. In these the kernel gives no sign but the bytes, and comparing those before every input reads up to 256 MB. Making no copies would leave bbolt, etcd and raft unrecorded.
**Test.** `TestMappingsAreTheKernels` (`mapped-unlocked`, `mapped-closed`, `mapped-punched`), `TestAMappingShowsAWriterThatIgnoresTheLock`, `TestAMappingShowsStoresThatIgnoreTheLock` and `TestAMappingShowsAWriterWhereFanotifyIsForbidden` in `test/conformance`; for what is left, `TestKnownIssueAMappingOnTmpfsShowsStoresThroughAnInheritedDescriptor` there
**Cost.** Sealed time, for those services, and if another process sets the file's time. On tmpfs, if the mapping's descriptor can write, as bbolt's can, a lease cannot tell a reader from a writer: a backup by another process makes a hole until the file is mapped again (seen), and so does a second descriptor that is open at the `mmap`. An `open` that meets the lease waits some microseconds, or fails if it has `O_NONBLOCK`, and the service gets a `SIGURG`. One `fstat` for each mapped file, up to 16, at each poll and each call that brings in bytes; two for each write to one, and a report that the driver must read. A shared `mmap` waits for write-back to start, which is recorded as a `readahead` so that no disk fault applies to it (all reasoned).
**Checked.** Stores on tmpfs by a process that had mapped the file before, or opened it later and read first, were missed, and so was a write that a read told of before any poll; all three are now seen. bbolt under load stayed exact on ext4 and on an overlay through `cp -p`, `tar`, `chmod`, links and syncs by other processes, and its own `utimensat` and writes through a second descriptor. Two false holes were found: [N-false-holes-from-mapped-files](N-false-holes-from-mapped-files.md).
