# N-deadlock-in-pull: a deadlock inside iter.Pull hangs, where stock Go dies

State: fixed

**How it showed.** A program whose only goroutines were a coroutine in `select {}` and its caller waited for ever.
**Cause.** The check for a deadlock did not count waiting for a coroutine as waiting for another goroutine.
**Fix.** It does now.
**Test.** `TestADeadlockInACoroutineIsFatal` in `test/conformance`
**Cost.** None.
**Checked.** Nested and idle coroutines die as in stock Go, and one that waits for a signal or a FIFO does not. All replay.
