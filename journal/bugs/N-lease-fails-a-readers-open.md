# N-lease-fails-a-readers-open: a process that reads a mapped file on tmpfs gets `EWOULDBLOCK`

State: fixed

**How it showed.** Beside a recorded bbolt on tmpfs, a process that opened the file in a loop with `O_NONBLOCK` had one `open` fail, in one run of two or three. The service got no `SIGIO`. No release had this bug.
**Cause.** A lease was taken after each `open` by another process, and at each later `mmap`. One on a descriptor that can write conflicts with every `open`.
**Fix.** Once fanotify has reported another process, such a descriptor is never leased again, and its mappings are real (`live/tmpfs.go`). No `open` failed in 12 runs. An `open` can still meet the lease of an `mmap` if it is the first, or if fanotify is forbidden; [K9](K9-mapped-file.md) lists that as a cost.
**Test.** `TestNoLeaseFollowsAReaderOfADatabaseOnTmpfs` in `test/conformance`
**Cost.** Sealed time: the hole lasts until the service opens the file again, where it used to end at the next `mmap`, and even the briefest reader begins it (seen).
