# O44: a pointer into a freed arena, or a bad one on an old kernel, kills the service

State: fixed

**Found by** a review of the journal.
**How it showed.** A `write` from freed memory ended the recorded process with SIGSEGV, where stock Go got `EFAULT`. So did any bad pointer but nil, under a filter that refuses `MADV_POPULATE_READ` as Linux did before 5.14.
**Cause.** [G8](G8-bad-pointers.md) trusted all of the mapped heap, and had no other check than that advice.
**Fix.** Without the advice, a futex operation on each page reads a word, or adds 0 to it (`shim/port/probe.go`).
**Tests.** `TestABadPointerGetsEFAULTOnAnOldKernel` and `TestAMappedBufferIsUsableOnAnOldKernel` in `test/conformance`.
**Cost.** On an old kernel, one system call for each page of a buffer outside the heap (reasoned).

**A freed arena** was left until 0.8. `TestAPointerIntoAFreedArenaGetsEFAULT` shows it with `GODEBUG=efence=1`, which frees by the same function.
**Tried.** Checking every pointer once the runtime had made any of its heap fault. That [harmed correct programs](QT2-freed-arena-makes-buffers-resident.md). Its test also failed once in the full suite: the last exact event was a preemption, and the replay then died of reading the freed page, as strace showed.
**Fix.** The runtime notes that it has made some of its heap fault, in a replay too. From then on the drivers ask the kernel about the first and last byte of each buffer there, for reading, which makes nothing resident.
A table of freed ranges was rejected: it needs a bound, a lock, and a place in images. Only a program that has freed an arena pays, with two `madvise` calls for each buffer.
