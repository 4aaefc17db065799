# O35: starting a child holds up every goroutine until its exec

State: open

**Found by** a review of the journal.
**How it showed.** While a lease delayed a child's `execve`, no other goroutine of its 48 MB parent ran. In stock Go they did.
**Cause.** A large process [lends the child its memory](K14-exec-stalls.md), and undoes the child's writes afterwards.
**Tried.** A fork came first, and stopped a 512 MB service for 20 ms each time. Nothing more was written. The standby cannot run Go meanwhile, since the child is using the scheduler's structures and the driver's stack. A helper process would be the child's parent, which breaks `wait`, `Pdeathsig` and inherited descriptors.
**Left to try.** Clone without `CLONE_VFORK`, and wait only until the child comes to its `execve`, which it would make from registers and a private copy of its arguments. It would also have to report a failure through package syscall's pipe, whose number it has changed by then, and the parent must notice a child that dies first. That was designed and not built: a mistake corrupts the parent, and the gain is only for an `execve` that is slow.
To open the program on a worker beforehand would cover a lease or a slow path, but puts calls in the log that the service never made.
**Test.** `TestKnownIssueAChildsSlowExecHoldsUpEveryGoroutine` in `test/conformance`.
**Cost.** None.
