# S4: a new host, or a host with no agent, is silently left out

State: open

**How it showed.** Windows were sealed for 58 s without the services of a host that could reach its peers and not its recorders.
**Cause.** The roster holds only hosts that have joined. To its peers, an unrecorded service is the same as any outside client.
**Tried.** Once such a host joins, its services are now recorded ([A2](A2-reboot-while-cut-off.md)), or else found by their claims and made a hole. The DaemonSet now tolerates every taint. For the time before it joins, no fix exists within the host: it can reach no recorder, and the window has been handed out by the time it can. With no agent its services cannot tell their peers either, since they lack the fleet's secret and may add no bytes to a connection. What is left to try is a roster that the operator or the orchestrator fills in before a host boots.
**Test.** `TestKnownIssueAHostThatNeverJoinedIsLeftOut` in `test/fleet`
**Cost.** None.
