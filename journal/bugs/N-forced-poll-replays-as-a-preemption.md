# A poll that the runtime forced was replayed as a preemption

State: fixed

**How it showed.** `TestAFilterThatFailsPollHangsNoConnection` failed once under load: the log had a write, and the replay a preemption. In the kept window two `OpPreempt` polls followed a checkpoint, each with a count of one check.
**Cause.** A replay preempts at the check whose count the next poll records. That is right only if the check caused the poll. After a call that may end the watchdog, the runtime yields, which is a check, and then polls unconditionally. That poll recorded the count too, so the replay was preempted in the yield, used up the answer, and then polled again.
It was usually hidden, since `seccomp` is not modelled and the checkpoint that ends the fallback is taken at the forced poll or later. Here the slice really ended in the yield, so the checkpoint came one poll sooner. A process with `GOMAXPROCS=1` that resets the action of SIGFPE diverged every time.
No release had that poll. By reading, the poll for signals before `execve` could record such a count as well; locking the first thread had avoided it by reading the clock first.
**Fix.** Every poll that no check caused goes through `repriseForcePoll`, which records a count of 0. That reading of the clock is deleted. A window that already has such a count still diverges.
**Test.** `TestAForcedPollIsNotReplayedAsAPreemption`, which failed with the same divergence before the fix.
