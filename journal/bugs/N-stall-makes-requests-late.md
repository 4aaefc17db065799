# N-stall-makes-requests-late: one stall of its host sends a light process to the messages level

State: fixed

**How it showed.** In a storm on a crowded host, a light service fell back because "requests waited behind handlers that compute", and ten seconds were not sealed.
**Cause.** Inferred, since that run was not kept: the gauge asked whether the thread was starved over the last 500 ms. A stall of 100 ms passes that test, and makes more requests late than are forgiven.
**Fix.** After a period of 20 ms in which the thread was starved, or a wait that ended 20 ms late, the count of late requests is held low for 250 ms.
**Test.** `TestAProcessStaysWhenMoreThreadsWouldNotHelp` and `TestTheBacklogOfAStallWhileIdleIsForgiven` in `internal/shim/overload`.
**Cost.** A process whose host stalls it four times a second leaves only for a queue. A stall that falls in a wait with no deadline is still not seen.
