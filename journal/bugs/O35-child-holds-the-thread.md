# O35: starting a child holds up every goroutine until its exec

State: open

**Found by** a review of the journal.
**How it showed.** While a lease delayed a child's `execve`, no other goroutine of its 48 MB parent ran. In stock Go they did.
**Cause.** A large process [lends the child its memory](K14-exec-stalls.md), and undoes the child's writes afterwards.
**Tried.** A fork came first, and stopped a 512 MB service for 20 ms each time. Nothing more was written. The standby cannot run Go meanwhile, since the child is using the scheduler's structures and the driver's stack. A helper process would be the child's parent, which breaks `wait`, `Pdeathsig` and inherited descriptors.
**Test.** `TestKnownIssueAChildsSlowExecHoldsUpEveryGoroutine` in `test/conformance`.
**Cost.** None.
