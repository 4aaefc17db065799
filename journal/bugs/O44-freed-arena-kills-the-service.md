# O44: a pointer into a freed arena, or a bad one on an old kernel, kills the service

State: fixed

**Found by** a review of the journal.
**How it showed.** A `write` from freed memory ended the recorded process with SIGSEGV, where stock Go got `EFAULT`. So did any bad pointer but nil, under a filter that refuses `MADV_POPULATE_READ` as Linux did before 5.14.
**Cause.** [G8](G8-bad-pointers.md) trusted all of the mapped heap, and had no other check than that advice.
**Fix.** Once the runtime has made any of its heap fault, every pointer is checked. Without the advice, a futex operation on each page reads a word, or adds 0 to it (`shim/port/probe.go`).
**Tests.** `TestFileCallsAreTheKernels` (`freed-pointer`), `TestABadPointerGetsEFAULTOnAnOldKernel` and `TestAMappedBufferIsUsableOnAnOldKernel` in `test/conformance`. The first frees with `GODEBUG=efence=1`, by the function that arenas use. No real old kernel was tried.
**Cost.** After a freed arena, one more system call for each buffer of a call. On an old kernel, one for each page of a buffer outside the heap. Both are reasoned.
