# G13: read-only memory can be written

State: fixed

**How it showed.** A stray store changed a protected key, and the service ran on.
**Cause.** Every mapping was made writable, and `mprotect` was only pretended.
**Fix.** Protections are real, live and in a replay, and are applied again after an image is loaded. The copy of a mapped file is read-only too, but for the instant in which a write is applied to it. Hints such as `MADV_DONTDUMP` reach the kernel.
**Test.** `TestMappingsAreTheKernels` (`read-only`, `mapped-file`) in `test/conformance`
**Cost.** Two calls of `mprotect` for each write to a mapped file (reasoned). A replay's sandbox allows `mprotect`.
**Checked.** A locked copy became writable after its file was shortened; fixed (N-mapped-copy-follows-wrongly).
