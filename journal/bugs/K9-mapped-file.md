# K9: a read-only shared mapping goes stale

State: partly fixed

**How it showed.** The service read old bytes after it had unlocked the file, or closed the descriptor.
**Cause.** The mapping is a copy, which was kept after the lock that justified it had gone.
**Fix.** Before an unlock or a close, and after any change to the file that is not applied to the copy, the real mapping takes its place, in a hole that lasts until it is unmapped (`guest/runtime/reprise_mirrors.go`). bbolt unmaps first, and stays exact. **Left:** another process that writes without taking the lock is not seen. A lease would show it, but blocks that process's `open`.
**Test.** `TestMappingsAreTheKernels` (`mapped-unlocked`, `mapped-closed`, `mapped-punched`) in `test/conformance`
**Cost.** Sealed time, for those services.
