# N-assembly-loop-holds-the-thread: a loop in assembly holds up every other goroutine

State: fixed

**How it showed.** A goroutine that spun in assembly until another set a word never saw it set. The stock build did at once. Nothing false was recorded: the replay did the same.
**Cause.** Go runs on one thread, and is [preempted only at ticks](../preemption.md), which assembly lacks. Stock Go cannot preempt assembly either, but has other threads.
**Fix.** A timer on the thread's CPU time is put off by every poll, so it signals only a process that has stopped polling (`live/watchdog.go`). If its signals find one goroutine between the same two ticks for 0.1 s,
and in assembly outside the runtime, the handler saves the registers and the goroutine yields from a spare stack (`guest/runtime/reprise_assembly.go`). A loop that makes a system call or reads the time-stamp counter is nearly always in the port, so there the handler has the stub trap on its way back. The goroutine then takes turns of one kernel tick with the others, in a hole that ends at the first checkpoint after it has left the assembly.
Its own stack is not moved or unwound meanwhile; the collector scans all of it, and the registers, conservatively. A tick at each backward jump was rejected, since assembly declares no pointers and may have no stack to spare. Outgrowing needs the world stopped, which this goroutine prevents.
**Test.** `TestALoopInAssemblyLetsOtherGoroutinesRun` in `test/conformance`. `assembly-spin` is the known issue's program, and now also requires the hole.
**Cost.** The other goroutines wait for 0.2 to 0.25 s of CPU time before the first turn, so this ends the hang and does not keep to 2 ms. One call into assembly that long now makes a hole, even if it would have ended.
Two system calls every 50 ms while the process is active, and one POSIX timer (reasoned). There is no watchdog if the process starts under a seccomp filter that forbids POSIX timers, or sets the action of SIGFPE or SIGTRAP by a raw call.
After the service installs a filter of its own, the timer repeats every 150 ms of CPU time, and a turn lasts that long.
**Checked.** By hand: loops of `PAUSE`, `RDTSC` and `sched_yield`; during `init`, on a locked thread, on the standby's, and after a filter that kills for `timer_settime`. Four goroutines made overlapping calls of 0.5 s, each with its only pointer in a register, beside collections, a trace, profiles and children, with Go 1.26 and 1.27. Copying, comparing and hashing 1 GB stayed exact.
