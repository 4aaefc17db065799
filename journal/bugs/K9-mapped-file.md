# K9: a read-only shared mapping goes stale

State: partly fixed

**How it showed.** The service read old bytes after it had unlocked the file, or closed the descriptor.
**Cause.** The mapping is a copy, which was kept after the lock that justified it had gone.
**Fix.** Before an unlock or a close, and after any change to the file that is not applied to the copy, the real mapping takes its place, in a hole that lasts until it is unmapped (`guest/runtime/reprise_mirrors.go`). bbolt unmaps first, and stays exact. A write by another process that ignores the lock is reported by fanotify, and has the same effect from the next poll on (`live/writers.go`). **Left:** such a process is not seen if it stores through a mapping, or where fanotify cannot be had, as under most seccomp filters (`TestKnownIssueAMappingShowsStoresThatIgnoreTheLock`). A lease would show its `open`, but would block that, and fail for a file that is already open.
**Test.** `TestMappingsAreTheKernels` (`mapped-unlocked`, `mapped-closed`, `mapped-punched`) and `TestAMappingShowsAWriterThatIgnoresTheLock` in `test/conformance`
**Cost.** Sealed time, for those services. Each write to a mapped file also makes a report that the driver must read (reasoned).
**Checked.** Long writes, `O_APPEND`, `mlock` with truncation, and access past the end. Two faults were fixed (N-mapped-copy-follows-wrongly) and two remain (N-mapped-copy-is-not-a-file).
