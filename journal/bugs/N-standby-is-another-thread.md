# N-standby-is-another-thread: signals are lost while a standby runs Go

State: fixed

**How it showed.** While one goroutine's `open` waited, a signal sent to the first thread was lost, a `PR_SET_PDEATHSIG` was forgotten, and a `main` that was locked to the first thread saw another id. The fix of [L5](L5-slow-file.md) caused it.
**Cause.** Linux keeps these for each thread, and the standby that made the calls then ended.
**Fix.** Both threads hand over their pending signals when the first returns. A standby stands for the first thread in `gettid` and `tgkill`. `PR_SET_PDEATHSIG` is made on the thread that starts children.
**Test.** `TestTheFirstThreadKeepsItsIDAndSignalsDuringASlowCall` and `TestPdeathsigThatIsSetDuringASlowCallLasts` in `test/conformance`
**Cost.** Two system calls when the first thread returns. A signal that another process aims at that thread, and not at the process, waits until then. Reasoned.
