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

No rule can get both right. In one fleet, all but one host stand still for 40 s, and that one's link is slow for 10 s more. In another, one host's clock gains 40 s while it is cut off for 10 s. Every clock and every message is the same in both.
So a rule either steps back a host that was right, or moves the fleet's time on one host's word.

| Option | Outcome |
|---|---|
| Follow any host that has kept running | It loses nothing, but one wrong or lying host sets the fleet's time ahead for good. |
| Follow two that agree, or one that gained over ten times the recorders' silence | On paper. Each leaves some pauses lost, and gives one or two hosts that power. |
| Ship the logs to the same recorders, under another topic | Every reader would need two accounts of one time. Not built. |
| **Step back, and set the spool aside** | Chosen. |

**The fourth fix.** A summary that is distrusted is copied, with its chunks, into a data folder of its own, which an agent can ship to spare recorders. `TestWhatAHostSpooledBeforeItWasSetBackCanBePulledFromSpareRecorders` does that, and pulls every event.
The first try failed, since spare recorders begin their recording at the present. They must be founded on wall clocks that are set back.
The fleet's own windows still have a hole, and its cause, that the host's clock was far ahead of the fleet's, is true in both fleets.
The rings are flushed just before the step, for 2 s at most (`TestAHostThatStepsBackSetsAsideWhatItsRingsHeld` in `test/deletion`). Without that, up to a second of each was lost. What comes during that flush still is, as is all that the rings held if the agent was down when the time was set back. A process's events before its first checkpoint in that folder are kept, but no command joins them to the fleet's.
See `TestKnownIssueAHostIsOutvotedByThoseThatWerePausedWithItsRecorders`.
