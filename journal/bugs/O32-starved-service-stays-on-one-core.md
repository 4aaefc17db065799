# O32: a service on a crowded host stays on one core while requests wait

State: open

**Found by** a review of the journal.
**How it showed.** In the gauge's simulation, a thread that gets half a core keeps a queue of 200 for 10 s before it leaves.
**Cause.** A queue counts only if it is of the process's own making, since leaving costs exact time.
**Tried.** The gauge was made to leave on a queue or on late requests, starved or not. The test then passed. But two cases of `TestAProcessStaysWhenMoreThreadsWouldNotHelp` failed: a process that was keeping up, and one that was starved for seconds at a time, both lost exact time. So it was not kept.
Since 0.8 it [does not leave at all](../floods.md#knowing-that-cores-are-free) while the host has no core to spare, or its thread gets under 35% of one. More threads could only take time from its neighbours, at the price of its exact record.
**Test.** `TestKnownIssueAStarvedServiceStaysOnOneCore` in `internal/shim/overload`.
**Cost.** None.
