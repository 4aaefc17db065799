# O4: hosts discard their spools when all their recorders are suspended

State: partly fixed

**Found by** a review of the limits that the documents admitted.

**How it showed.** The recorders came back with a time that was behind by the length of the suspension. Each host took its own clock to have jumped, stepped back, and gave up its rings and its spool.

**Cause.** A suspended machine's monotonic clock stands still, and a majority of recorders was always believed.

**Fix.** An agent tells its time as it asks for a recorder's. If the recorder's wall clock has jumped ahead within the last minute, and the host is ahead by the same amount, the recorder steps forward before it answers. Either sign alone moves nothing.

**Test.** `TestSuspendedRecordersCatchUpWithTheirHosts` and `TestAHostWhoseClockJumpsMovesNoRecorder` in `internal/host/agent`.

**Cost.** One field in the clock request, which 0.6 ignores.

**The second fix.** A hypervisor's pause can stop the wall clock too. The recorders then see what they would if the hosts' clocks had jumped, and we took the two for indistinguishable. The hosts can tell: one whose clock jumped did not run in between.
An agent now says for how long it has kept running with no answer. A recorder steps forward if most of the hosts that it was hearing are suddenly ahead by one amount, and each ran for that long ([deleting.md](../deleting.md#paused-recorders)).
`TestOnlyMostHostsThatKeptRunningShowAPause` in `internal/fleettime`, and the fault `pause` in `test/deletion`, show it. The expected failure staged a jump of the host's clock, which must move no recorder.

**Left.** A recorder must hear its hosts within 5 s of resuming, and within a sixth of the pause. Otherwise both sides have seen exactly what a racing clock and a cut link would show them, and the hosts step back. See `TestKnownIssueAPauseIsMissedIfItsHostsAreSlowToCall`.
