# N: a rerun takes a minute where a process was paused in assembly

State: fixed

**How it showed.** With SHA-256 of 4 MB in a loop, a rerun took 62 s where it had taken 14 s.
**Cause.** To learn whether a silent process was idle, a replay lets it run on for 32,768 preemption checks. Assembly has none, so each took 1.5 ms.
**Fix.** If the last three slices of its log each took 200 µs or more for a check, it runs on for 2,048. That follows from the log, so a rerun still gives the same bytes on any machine.
**Test.** `TestALifeEndsInAssemblyOnlyAfterSeveralSlicesOfFewChecks` in `internal/rerun/past`
**Cost.** A process that leaves such a loop, makes over 2,048 checks within one slice and then waits to the window's end is taken to be paused, which is listed as assumed. Reasoned.
