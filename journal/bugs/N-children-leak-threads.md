# N-children-leak-threads: each child that is started during a slow call leaves a thread for ever

State: fixed

**How it showed.** A service that ran commands while other goroutines opened slow files had 388 threads after 8 s, where stock Go had 24. It would have reached its limit on tasks.
The fixes of [L5](L5-slow-file.md) and [L15](L15-gathering-kills-children.md) caused it, and a false alarm on a busy machine was enough.
**Cause.** A standby thread that had started a child slept for ever, since its end would send the child `Pdeathsig`. It also kept any rights that the service later gave up.
**Fix.** While a standby runs Go, every child is started on one private thread, which lasts and follows changes of identity. A standby always ends.
**Test.** `TestChildrenStartedDuringASlowCallLeaveNoThreads` in `test/conformance`
**Cost.** One thread, and two context switches for each such child. A raw change of identity by a goroutine that is not locked costs another thread. Reasoned.
