# R1: windows diverge after mprotect(PROT_EXEC) or mremap

State: fixed

**How it showed.** Every later window was sealed, and its replay faulted.
**Cause.** The hole ended at the next checkpoint, though its cause lasted.
**Fix.** No checkpoint is taken while a mapping is executable, unreadable with data in it, or was made or moved by the kernel. A change to the runtime's own memory, a handler of the service's own, `io_uring`, kernel AIO and `userfaultfd` make a hole for good.
**Test.** `TestMappingsAreTheKernels` (`generated-code`, `grown`) in `test/conformance`
**Cost.** Sealed time: such a process is in a hole for as long as it keeps the mapping. A writable private mapping of a file is now one of those.
**Checked.** Code review of the table of mappings, and a failed `mmap` between checkpoints. Nothing diverged.
