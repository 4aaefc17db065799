# N: clock_gettime does not follow simulated time in a rerun

State: fixed

**How it showed.** A service that reads the clock through x/sys got the nearest recorded reading, which was up to 100 ms out, and did not advance between two calls. That was listed as assumed.
**Cause.** The model had no answer of its own to that call.
**Fix.** Each clock that runs goes on from its last recorded reading, in simulated time. Clocks of CPU time are still answered as recorded, and listed.
**Test.** `TestTheKernelsClockRunsInSimulatedTime` in `internal/rerun/simkernel`
**Cost.** None.
