# O4: hosts discard their spools when all their recorders are suspended

State: partly fixed

**Found by** a review of the limits that the documents admitted.

**How it showed.** The recorders came back with a time that was behind by the length of the suspension. Each host took its own clock to have jumped, stepped back, and gave up its rings and its spool.

**Cause.** A suspended machine's monotonic clock stands still, and a majority of recorders was always believed.

**Fix.** An agent tells its time as it asks for a recorder's. If the recorder's wall clock has jumped ahead within the last minute, and the host is ahead by the same amount, the recorder steps forward before it answers. Either sign alone moves nothing.

**Test.** `TestSuspendedRecordersCatchUpWithTheirHosts` and `TestAHostWhoseClockJumpsMovesNoRecorder` in `internal/host/agent`.

**Cost.** One field in the clock request, which 0.6 ignores.

**The second fix.** A hypervisor's pause can stop the wall clock too. The recorders then see what they would if the hosts' clocks had jumped, and we took the two for indistinguishable. The hosts can tell: one whose clock jumped did not run in between.
Recorders followed hosts that were *suddenly* ahead, and had to hear them within 5 s of resuming. A slow network then lost every spool.

**The third fix.** A host that has run far ahead is told the old time only once as many hosts have agreed with that time since, so no delay can cost a spool ([deleting.md](../deleting.md#paused-recorders)).
`TestNoHostStepsBackAfterItsRecordersWerePaused` and `TestAWrongClockMovesNoRecorder` in `internal/fleettime`, and the fault `pause` in `test/deletion`, show it.

**Left.** If at least half of the hosts were paused with the recorders, every node sees just what it would if the other hosts' clocks had raced. Those step back, and their spools are a hole that names them.
The same befalls a host whose agent was down for most of the pause, if no other ran through it, since that is a jump to all who can see it.
To follow the fastest clock would lose nothing, but one wrong or lying host could then set the fleet's time ahead for good. See `TestKnownIssueAHostIsOutvotedByThoseThatWerePausedWithItsRecorders`.
