# N: a rerun takes a minute, or fails, where a process's log ends in assembly

State: fixed

**How it showed.** Found by a developer of reruns. With SHA-256 of 4 MB in a loop, a rerun took 62 s where it had taken 14 s. With a search of 32 MB it failed with "the process spun", even with a delay of 0.
**Cause.** Where a log ends, a process was let run on for 2,048 preemption checks, and for 32,768 to learn whether it was idle. Assembly has none, so each took a millisecond or more.
**Fix.** If the last three slices of its log each took 200 µs or more for a check, it runs on for 1 and for 48. That follows from the log, so a rerun still gives the same bytes on any machine. The one that failed now takes 3 s. A process that the change reaches has [a bug of its own](N-rerun-spins-in-assembly.md).
**Test.** `TestALifeEndsInAssemblyOnlyAfterSeveralSlicesOfFewChecks` in `internal/rerun/baseline`; `TestAProcessWhoseLogEndsInAssemblyIsStoppedAtItsNextCheck` in `internal/rerun/simkernel`
**Cost.** A process that leaves such a loop in its last slice, makes over 48 checks and then waits to the window's end is taken to be paused, which is listed as assumed. Reasoned.
**Checked.** Services that hashed 48 MB for each request, or began a long search, were rerun to the ends of their logs. None spun there; see [what the change reaches](N-rerun-spins-in-assembly.md).
