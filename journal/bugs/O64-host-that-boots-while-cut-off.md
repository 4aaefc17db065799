# O64: a host that boots while it is cut off records nothing

State: partly fixed

**Found by** a review of the journal.

**How it shows.** Its services run, and are missing until its agent has reached a quorum. So is a service that starts before its agent. An agent that was away for over 10 s, and comes back during a cut, leaves records in their rings, which may fill. A known host's time is then refused, and not sealed.

**Cause.** An agent collects only once it knows the fleet's time and has enrolled.

**Tried.** Release 0.5 recorded on the machine's own clock, and enrolled later. That gave stamps from [a clock that was far ahead](S8-spool-of-a-clock-that-was-ahead.md), and [took back seals](N-false-claim-to-have-run-early.md).
To spool provisionally, and judge the spool on enrolment, is not enough: the services' tags would already have carried those stamps to other hosts.

**Tried again (KB4).** A prototype had a known host's agent open its folder 2 s after a boot, on the wall clock, and collect it all once it had enrolled. Two hosts ran a sender and a receiver, the recorder was paused for 14 s, and one host lost its folder.

| Error of the guess | Outcome |
|---|---|
| 0.2 ms | A partial window of that time had the sender, which replayed exactly. The time was still not sealed: the service had started before the folder opened, and the last boot's end was lost. |
| 40 s ahead | Nothing of either host was left of that time. The healthy receiver was in a hole for the sender's tags, and time was still not sealed 30 s after the recorder returned. |
| 40 s behind | The window had the sender, but 698 of 1,096 deliveries had no link, and a recorded peer was listed as outside. |

A host cannot check its wall clock while it is cut off, and the last two are worse than a hole in its own time. So it was not kept.
**Left to try.** Record with no tags and at the messages level, and stamp again from the monotonic clock on enrolment. That would also serve a service that starts before its agent. It needs a ring with no page, a collector that changes stamps, and a seal with no exchanges for that time.
It cannot serve a host that had said farewell: that time is sealed without it, and its events would change windows that have been pulled.


**Fix, for an agent that returns.** It could not tell its own absence from a jump of the clock. The services' records can: if they have no gap of over 10 s, it collects at once (`TestRecordsWithNoLongGapShowThatTheClockDidNotJump` in `internal/host/collect`).
It still waits for a recorder if all its services were idle for longer, or their rings had filled before it returned.

**Test.** `TestKnownIssueAHostThatBootsWhileCutOffRecordsNothing` in `internal/host/agent`.
