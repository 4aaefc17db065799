# N: a service with no agent runs on for 0.5 s after its exit

State: fixed

**How it showed.** A job that made one local call and returned from `main` ended with a panic, which a ticker raised afterwards. With stock Go it exits with 0. No release had this.
**Cause.** The fix for [S4](S4-host-that-never-joined.md) slept in an exit hook, so that the agents could see the job's claim. All its other goroutines ran meanwhile.
**Fix.** There is no wait. The job sends its claim to the agents, which also covers one that is killed.
**Test.** `TestAServiceWithNoAgentRunsNothingAfterItsExit` in `test/conformance`
**Cost.** An agent whose queue is full, which may take only 10 datagrams in 0.1 s, misses a job that exits at once (reasoned).
