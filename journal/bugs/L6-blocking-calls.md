# L6: a call that gets no worker stops every goroutine

State: fixed

**How it showed.** The whole process stood still during a `semtimedop`, a `Close` after `SetLinger`, the 1,025th blocked `flock`, and any wait after 1,024 changes of user.
**Cause.** Unmodelled calls and `close` never got a worker, there were 1,024 workers, and a retired worker's place was never used again.
**Fix.** Unmodelled calls and a lingering `close` are watched by the standby thread (see [L5](L5-slow-file.md)). An unmodelled job has addresses in Go's memory, so its goroutine's stack is
pinned, and its hole lasts until it returns. There may be 10,240 jobs, more than the 10,000 threads at which stock Go dies. A place is used again once its thread has ended.
**Test.** `TestAWaitHoldsUpOnlyItsGoroutineAndReplays` (`linger`, `locks`, `users`) and `TestAnUnmodelledWaitHoldsUpOnlyItsGoroutine` in `test/conformance`
**Cost.** A system call needs about 400 bytes more of its goroutine's stack, and closing a socket one `getsockopt`. Reasoned.
**Checked.** By the mixed load of [L5](L5-slow-file.md), with hundreds of changes of group among waiting calls. Nothing more was found.
