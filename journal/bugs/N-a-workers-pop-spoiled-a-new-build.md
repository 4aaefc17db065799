# N: a worker's blocking pop took the verdict from a new build

State: fixed

**Found by** a test of `rerun --binary` on a queue in Redis.
**How it showed.** The copy did "not give the recorded answer" to `BLPOP jobs 1`, or the server had been "slow to answer" it. A plain delay kept its verdict, since recorded answers stand for requests that have not moved. Of six fixes in three recordings, three were `inconclusive`.
**Cause.** There were three.

- A worker is usually waiting at its checkpoint. The copy lacked that request, and gave its job to another worker.
- An idle Redis looks for timeouts ten times a second, and first serves the write that wakes it. So a pop of 1 s got a job after 1.006 s, when the copy's had run out.
- A pop counted as a sample of the latency to the server, if the copy answered it at once or the worker made no other request.

**Fix.** The waiting request is inferred from its answer and the process's later pops, and is rehearsed like any other. It is not known when it would have run out, so any other answer to it is a guess. A pop waits as long as its twin did, up to 110 ms beyond its timeout. No blocking command is a sample.
**Tried,** on paper. A made-up connection that only takes the job would leave the worker its recorded answer, even if the push is delayed. Keeping the command in the shim's preamble would be exact, at the cost of a copy of each pop, live.
**Test.** `TestAPopThatWaitsAtACheckpointIsInferred`, `TestAPopMayBeServedALittleAfterItsTimeout`, `TestAPopThatWaitedIsNoSignOfAStall`.
**Cost.** None. Nothing is inferred behind TLS, for `XREADGROUP`, or for a pop that has no answer in the window.
