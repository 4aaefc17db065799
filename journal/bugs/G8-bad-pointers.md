# G8: a bad pointer in a system call kills the process, and its window diverges

State: fixed

**How it showed.** Stock Go gets `EFAULT`. The recorded process died inside the driver.
**Cause.** The drivers followed the caller's pointers unchecked.
**Fix.** `port/probe.go` checks every pointer that is outside Go's heap, stacks and data, with `MADV_POPULATE_READ` or `_WRITE`. A call with a bad one goes to the kernel as it is, in a hole. The reserved ends of the heap are checked too. Freed arenas and older kernels have [their own page](O44-freed-arena-kills-the-service.md).
**Test.** `TestFileCallsAreTheKernels` (`bad-pointers`, `past-the-heap`) in `test/conformance`
**Cost.** One more system call when a buffer lies in one of the service's own mappings (reasoned).
**Checked.** A pointer into the heap's reserved end killed the process; fixed. Go's own tests of os, net, syscall, sync, time and net/http (1,526 programs) behave as under stock Go but for the documented `sendfile`, `splice` and bad-pointer cases, and none diverges.
