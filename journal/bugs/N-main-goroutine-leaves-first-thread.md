# N-main-goroutine-leaves-first-thread: a locked main goroutine's changes are not the first thread's

State: fixed

**How it showed.** After it had changed its priority, `gettid` differed from the pid, and `PR_SET_NAME` no longer named the process. It replayed as it happened.
**Cause.** It got a private thread (K2), since the first thread ran every goroutine, and they must not share its rights.
**Fix.** When an init function calls `LockOSThread`, Go moves to a new thread, and the first becomes the main goroutine's private one (`leaveFirstThread` in `live/threads.go`). So that the first is free then, other goroutines' calls on files go to workers until init has ended, and a process that has all cores gives them back for a moment. After init Go promises no particular thread; the move is then made at the goroutine's first change, if the first thread is free.
**Test.** `TestALockedMainGoroutineKeepsTheFirstThread` and `TestTheFirstThreadKeepsItsIDAndSignalsDuringASlowCall` in `test/conformance`
**Cost.** Such a process has one more thread, and wakes every 50 ms to read signals that another process has aimed at the first thread alone. Those wait that long, or until the main goroutine's call returns (reasoned).
**Checked.** Against the stock build, with file calls in other goroutines during init: signals to the process and to the first thread, `SIGQUIT` in a blocked read, panics, exits, `exec` from either thread, children's masks and death signals, changes of identity, namespaces, CPU profiles, a large heap, all cores, `state`, and replay from a late checkpoint. One difference: like any thread that is blocked in a call, the first takes a change of identity only once that returns, and until then `/proc` shows the old one.
