# N: through a proxy or NAT, a client is answered before its delayed request is served

State: fixed

**How it showed.** A retry bug gave 16 true reruns of 16 with direct calls. With nginx between the services, all 8 that should have changed the outcome were false.
**Cause.** Each end took the other for an outside peer, and read what it had read in the recording.
**Fix.** [The rerun carries the messages](../rerun-proxies.md), by the window's table of links. Where it cannot, what either end reads is a guess.
**Test.** `TestADelayCrossesAProxyBothWays` and `TestAProxysChoiceOfReplicaIsAGuess` in `test/verdicts`
