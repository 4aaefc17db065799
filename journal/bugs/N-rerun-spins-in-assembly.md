# N: a rerun is very slow, or fails, once the change reaches a process that loops in assembly

State: open

**How it showed.** A goroutine searched 32 MB again and again. A rerun that delayed a request to its process failed with "the process spun", and wrote no window.
**Cause.** A process that has left its log is preempted after 2,048 checks, which are taken to last 300 µs. Assembly has no checks, so here one took 0.6 ms. Work in assembly that does end takes no simulated time, apart from the recorded stalls.
**Tried.** No fix was written. Using the recorded length of a slice at that time was rejected, since it would make every other goroutine of the process a thousand times slower. Left to try: the runtime already knows which goroutines have slow checks (`repriseGauge`), and could count each of theirs as many. That changes what every recorded preemption counts.
**Test.** `TestKnownIssueASliceInAssemblyIsAsShortInARerunAsLive` in `internal/rerun/world`
**Cost.** None.
