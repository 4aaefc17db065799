# N-main-goroutine-leaves-first-thread: a locked main goroutine's changes are not the first thread's

State: open

**How it showed.** After it had changed its priority, `gettid` differed from the pid, and `PR_SET_NAME` no longer named the process. It replays as it happened.
**Cause.** It gets a private thread (K2), since the first thread runs every goroutine, and they must not share its rights.
**Tried.** Nothing yet. The other goroutines would have to move to a new thread, as they do when a standby takes over, and leave the first to the main goroutine.
**Test.** `TestKnownIssueALockedMainGoroutineKeepsTheFirstThread` in `test/conformance`
**Cost.** None.
