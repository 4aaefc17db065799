# G12: a nosplit function that makes a system call does not link

State: fixed

**How it showed.** Frames of over 230 bytes exceeded the limit.
**Cause.** The question was built on the caller's stack.
**Fix.** A raw system call runs on the system stack. It needs about 70 bytes more than under stock Go, in place of 400.
**Test.** `TestFileCallsAreTheKernels` (`nosplit`) in `test/conformance`
**Cost.** None (reasoned).
**Checked.** The test's function was given to 0.1, which cannot link it.
