# K9: a read-only shared mapping goes stale

State: fixed

Since this page was written, [paging](../file-mappings.md) has replaced the copy, and stores on tmpfs are no longer missed.

**The first fix of 0.6.** The service always has the real mapping, so it can read nothing stale. The copy lies at a fixed distance below it, in the memory that checkpoints hold, and a replay shows the service a second copy in the real one's place
(`guest/runtime/reprise_mirrors.go`, `port/view.go`). Putting the real mapping at the copy's address was rejected: the copier and the fork would each have had to read those pages from elsewhere. So was making no copy, which leaves bbolt and etcd inexact.
A write that becomes a job shows in the real mapping before a replay would show it, and bbolt reads its first two pages while they are written. So those pages show the copy until the call returns (`live/mirrors.go`).
The leases, the inotify watches and the tracking of given descriptors went. A store by another process that ignores the lock, and that nothing reports, now makes the replay diverge; before, it made the service wrong.
The test is `TestAMappingOnTmpfsShowsAnEarlierWriterWhereFanotifyIsForbidden` in `test/conformance`, whose program is that of the known issue, with the probe `mapped-raced`. The rest of this page is about 0.5 and earlier.

**How it showed.** The service read old bytes after it had unlocked the file or closed the descriptor, or after another process had changed the file in spite of the lock.
**Cause.** The mapping is a copy, which was kept after the lock that justified it had gone, and which nothing told of other writers.
**Fix.** Before an unlock or a close, and after any change to the file that is not applied to the copy, the real mapping takes its place, in a hole that lasts until it is unmapped (`guest/runtime/reprise_mirrors.go`). bbolt unmaps first, and stays exact. Another process's change has the same effect from the next poll, or the next call that brings in bytes (`live/writers.go`). Fanotify reports its writes. Each of those also compares the file's time of modification with what this process's own writes left, which shows stores through a mapping, and works where fanotify is forbidden. Linux sets that time at the first store to a page since it was written back, so a new shared mapping first has the file written back. That is done with `FIEMAP_FLAG_SYNC`, which reaches an overlay's upper file and waits for pages already being written, where `sync_file_range` did neither. (`fdatasync` would take an error from the service's next sync; on a second descriptor it would not, but closing that releases the process's `fcntl` locks.) A process that only opens or reads the file, as a backup does, makes no hole on a disk. On tmpfs a store may set no time at all (`live/tmpfs.go`). There no shared copy is made if a lease, taken and given back at once, shows another process's open file. A copy ends when a descriptor that can write is given to a child or sent; when fanotify reports another process's `open`, unless the mapping's descriptor is read-only and a lease shows no writer; and at a writer's close. Where fanotify is forbidden, inotify reports the opens (`live/inotify.go`); it names no process, so its reports are read just before and after each of the service's own. With neither, no copy is made on tmpfs. Nor is one made there for a descriptor that can write, unless the process opened it itself and has given away neither it nor a duplicate.
**Tried.** What is left is a change that sets no time of its own, and that nothing reports. (1) Under inotify, an `open` by another process during the service's own of the same file, since the kernel merges the two reports; and for up to a second, one during an `open` of the service that blocks. Repeating the lease [fails other processes' opens](N-lease-fails-a-readers-open.md). (2) On tmpfs, a writer that came first, if the lease is forbidden or the service has the file open twice. The lease is the kernel's only count of a file's writers; `/proc` shows only processes of the same user and namespace, and searching them would stall the service. Making no copy in those cases [leaves bbolt unrecorded](N-database-on-tmpfs-is-unrecorded.md) when it grows during a backup of its own. (3) A store during a write of this process, or within the same tick before Linux 6.13; one on a network file system, whose times are not used; and one that is read before the next input. In these the kernel gives no sign but the bytes, and comparing those before every input reads up to 256 MB. Making no copies would leave bbolt, etcd and raft unrecorded.
**Test.** `TestMappingsAreTheKernels` (`mapped-unlocked`, `mapped-closed`, `mapped-punched`), `TestAMappingShowsAWriterThatIgnoresTheLock`, `TestAMappingShowsStoresThatIgnoreTheLock`, `TestAMappingOnAnOverlayShowsStoresThatIgnoreTheLock` and `TestAMappingShowsAWriterWhereFanotifyIsForbidden` in `test/conformance`, with `TestAMappingOnTmpfsShowsStoresWhereFanotifyIsForbidden`, `TestAMappingOnTmpfsIsRealWhereInotifyIsForbiddenToo` and `TestAServicesOwnOpensOfItsDatabaseMakeNoHoleWhereFanotifyIsForbidden`; for what is left, `TestKnownIssueAMappingOnTmpfsShowsAnEarlierWriterBesideASecondOpen` there
**Cost.** Sealed time, for those services, and if another process sets the file's time. On tmpfs, if the mapping's descriptor can write, as bbolt's can, a lease cannot tell a reader from a writer: a backup by another process makes a hole until the service opens the file again (seen; 0.3.0 stayed exact). That is now so in containers too, where such a process takes one of its user's inotify instances, and makes three more reads for each `open`. An `open` that meets the lease at an `mmap` waits some microseconds, or fails if it has `O_NONBLOCK`, and the service gets a `SIGURG`. One `fstat` for each mapped file, up to 16, at each poll and each call that brings in bytes; two for each write to one, and a report that the driver must read. A shared `mmap` waits for the file's changed pages to be written, of which bbolt has none unless it is told not to sync, which is recorded as a `readahead` so that no disk fault applies to it (all reasoned).
**Checked.** Stores on tmpfs by a process that had mapped the file before, or opened it later and read first, were missed, and so was a write that a read told of before any poll; all three are now seen. bbolt under load stayed exact on ext4 and on an overlay through `cp -p`, `tar`, `chmod`, links and syncs by other processes, and its own `utimensat` and writes through a second descriptor. Two false holes were found: [N-false-holes-from-mapped-files](N-false-holes-from-mapped-files.md). Then bbolt on tmpfs was compared with 0.3.0: as root and not, with fanotify forbidden, opened twice, starting children, and beside a process that opens the file in a loop. That found the two bugs named under (1). The probe `mapped-stored-in-memory` is the program of the known issue that it replaced, and also requires a lasting hole. Other probes on tmpfs could have had their hole from a collection that closed the file, and now keep it open.
