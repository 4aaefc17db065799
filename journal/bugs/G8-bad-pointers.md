# G8: a bad pointer in a system call kills the process, and its window diverges

State: fixed

**How it showed.** Stock Go gets `EFAULT`. The recorded process died inside the driver.
**Cause.** The drivers followed the caller's pointers unchecked.
**Fix.** `port/probe.go` checks every pointer that is outside Go's heap, stacks and data, with `MADV_POPULATE_READ` or `_WRITE`. A call with a bad one goes to the kernel as it is, in a hole. A pointer into the reserved end of the heap is still trusted, and before Linux 5.14 only nil is caught.
**Test.** `TestFileCallsAreTheKernels` (`bad-pointers`) in `test/conformance`
**Cost.** One more system call when a buffer lies in one of the service's own mappings (reasoned).
