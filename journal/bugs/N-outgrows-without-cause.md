# N-outgrows-without-cause: a process that keeps up makes a hole on a busy machine

State: fixed

**How it showed.** A gateway in `TestLargeFleetReplaysAcrossKillsAndADeploy` outgrew its core at a load average of 250. That run was not kept; two ways to it were found by reading, and then staged.
**Cause.** The gauge read the CPU clock of whichever thread ran Go. When the first thread took its place back from a standby ([L5](L5-slow-file.md)), all that it had ever used counted as recent, so an idle core seemed full.
And the trigger for a starved thread ([K17](K17-never-leaves-one-core.md)) averaged the queue over the time spent waiting for a core, so it fired for a process that worked off its whole queue each time it ran.
**Fix.** The gauge adds up the clocks of the threads that have run Go. The count towards the starved trigger begins again whenever the thread has nothing to do.
**Test.** `TestASlowCallIsNotTakenForAFullCore` in `test/conformance`; `TestAProcessThatKeepsUpOnACrowdedHostStays` in `internal/shim/overload`
**Cost.** One system call at each change of thread. A process whose queue really never empties for 30 s still makes a hole, even if the cause is a crowded host. Reasoned.
**Checked.** That test still fails on a machine that cannot serve its load. Held to 8 shared cores at a load average of 600, it left 35,107 requests of 43,026 unanswered. Two gateways outgrew their cores, and `pull` refused the span and said so. That is the cost above, and the test is unchanged.
