# N-assembly-loop-holds-the-thread: a loop in assembly holds up every other goroutine

State: fixed

**How it showed.** A goroutine that spun in assembly until another set a word never saw it set. The stock build did at once. Nothing false was recorded: the replay did the same.
**Cause.** Go runs on one thread, and is [preempted only at ticks](../preemption.md), which assembly lacks. Stock Go cannot preempt assembly either, but has other threads.
**Fix.** A timer on the thread's CPU time is put off by every poll, so it signals only a process that has stopped polling (`live/watchdog.go`). If its signals find one goroutine between the same two ticks for 0.1 s,
and in assembly outside the runtime, the handler saves the registers and the goroutine yields from a spare stack (`guest/runtime/reprise_assembly.go`). A loop that makes a system call or reads the time-stamp counter is nearly always in the port, so there the handler has the stub trap on its way back. The goroutine then takes turns of one kernel tick with the others, in a hole that ends at the first checkpoint after it has left the assembly.
Its own stack is not moved or unwound meanwhile; the collector scans all of it, and the registers, conservatively. A tick at each backward jump was rejected, since assembly declares no pointers and may have no stack to spare. Outgrowing needs the world stopped, which this goroutine prevents.
A goroutine counts as waiting if at most one general register has changed from one signal to the next, or if it is in a stub. Any other is given 10 s. The standard library's assembly waits for nothing, and is never interrupted.
The driver reads each seccomp filter that the service installs, and keeps the watchdog if that is sure to allow the timer's calls (`live/own_filter.go`, and the probe `assembly-spin-untraceable`).
**Tried.** There is no watchdog once the service installs a filter that may forbid those calls, or sets the action of SIGFPE or SIGTRAP by a raw call; nor if a filter or `RLIMIT_SIGPENDING` allows it no timer. Leaving the timer to repeat under a new filter was undone: it could then not be deleted safely, and that killed a service.
**Since 0.8** a process with no watchdog takes all cores for good, at the messages level, before the call that ended the watchdog returns, or before any `init`. It does so even with `outgrow_after: 0s`, since the alternative is a hang. With `GOMAXPROCS=1` it stays exact: stock Go hangs there too.
A goroutine that was waiting in assembly as the process gave back its cores kept the world from stopping, and Go cannot call off a stop that has begun. So the process first asks each running goroutine to yield, and keeps its cores if one has not in 20 ms (`repriseAllYield`).
One that entered its loop between that look and the stop still hung the process. Calling off a stop would need edits in every place where the runtime trusts `gcwaiting`.
But the scheduler can already hold the service's goroutines in a queue (`schedEnableUser`), and that can be undone. So the process takes the semaphores of a stop, holds them, waits until none is running, and only then stops the world (`repriseTryStopTheWorld`). After 20 ms it lets them go, and tries later.
A wrong guess: that this was all. The test still failed, since the watchdog was armed only by the first poll after the return, and a goroutine could enter its loop before that. The gathering now arms it.
Nothing can place a goroutine in those instants, so the test has one begin a new wait as soon as each has ended, across the returns of a drill.
**Test.** `TestALoopInAssemblyLetsOtherGoroutinesRun`, `TestALongComputationInAssemblyIsExact` and `TestTheWatchdogSparesCodeThatDoesNotWait` in `test/conformance`. So are `TestAWaitInAssemblyMayBeginAsTheCoresAreGivenBack`, `TestAProcessWithNoWatchdogHasAllCoresForALoopInAssembly`, `TestAProcessThatStartsWithNoWatchdogHasAllCoresForALoopInAssembly` and `TestAProcessKeepsItsCoresWhileAGoroutineWaitsInAssembly`.
**Cost.** The other goroutines wait for 0.2 to 0.25 s of CPU time before the first turn, or 10 s, so this ends the hang and does not keep to 2 ms. One call into a module's assembly makes a hole, even if it would have ended, if it takes 10 s; or 0.25 s with only one register changing, as in a pass over gigabytes of zeros.
Two system calls every 50 ms while the process is active, and one POSIX timer (reasoned).
**Checked.** By hand: loops of `PAUSE`, `RDTSC` and `sched_yield`; during `init`, on a locked thread, and on the standby's. Four goroutines made overlapping calls of 0.5 s, each with its only pointer in a register, beside collections, a trace, profiles and children, with Go 1.26 and 1.27.
A review of the first fix found three faults, which no release had. SHA-1, SHA-512, CRC-32, AES-GCM and XOR of 1 GB made holes. Long system calls in plain Go left a trap set for the next stub, which made a hole, or killed a service that had blocked SIGTRAP.
And a service that reset SIGFPE under its own filter was killed for `timer_delete`. `signal.Notify`, `Ignore` and `Reset`, a division by zero, a CPU profile, children and `exec` were unaffected.
Go's own `TestLabelSystemstack` then crashed in the handler, whose stack checks used the interrupted goroutine's bounds after a call into assembly. The handler now has the fake goroutine in TLS too. The probe `assembly-after-calls` grows its stack to show that.
Another review ran a service that takes every signal with `signal.Notify`, with long loops in Go and in assembly, SHA-512 of 200 MB and children: alone, as it outgrew its core, and after it had given the cores back. All 70 answers were right, it saw no stray signal, and the time before and after was sealed and replayed.
A review of that change found no fault. In 33 of Go's tests of `runtime/pprof` and `os/signal` nothing crashed, and every window replayed exactly. Nine that profile loops inside `runtime/pprof`, which has no preemption checks, failed; `TestLabelSystemstack` did so by never ending.
