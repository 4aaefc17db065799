# L8: a service's own mappings crash it or are overwritten

State: fixed

**How it showed.** Undoing `PROT_NONE` had no effect, and a new mapping was put on top of one that `mremap` had grown.
**Cause.** Calls that went to the kernel did not update the shim's table of mappings, and raw calls bypassed it.
**Fix.** Every call about a mapping goes through one table, under a lock (`guest/runtime/reprise_mappings.go`), so `mmap` no longer keeps a process on one thread.
**Test.** `TestMappingsAreTheKernels` (`no-access`, `grown`) in `test/conformance`
**Cost.** None.
**Checked.** 20,000 mappings, an impossible size, and advice on shared memory. `MADV_REMOVE` failed, and is fixed (N-mapped-copy-follows-wrongly).
