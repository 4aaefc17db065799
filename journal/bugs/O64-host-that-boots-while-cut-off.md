# O64: a host that boots while it is cut off records nothing

State: partly fixed

**Found by** a review of the journal.

**How it shows.** Its services run, and are missing until its agent has reached a quorum. So is a service that starts before its agent. An agent that was away for over 10 s, and comes back during a cut, leaves records in their rings, which may fill. A known host's time is then refused, and not sealed.

**Cause.** An agent collects only once it knows the fleet's time and has enrolled.

**Tried.** Release 0.5 recorded on the machine's own clock, and enrolled later. That gave stamps from [a clock that was far ahead](S8-spool-of-a-clock-that-was-ahead.md), and [took back seals](N-false-claim-to-have-run-early.md).
To spool provisionally, and judge the spool on enrolment, is not enough: the services' tags would already have carried those stamps to other hosts. They would have to record with no tags meanwhile, and be stamped again later. That was not attempted.

**Fix, for an agent that returns.** It could not tell its own absence from a jump of the clock. The services' records can: if they have no gap of over 10 s, it collects at once (`TestRecordsWithNoLongGapShowThatTheClockDidNotJump` in `internal/host/collect`).
It still waits for a recorder if all its services were idle for longer, or their rings had filled before it returned.

**Test.** `TestKnownIssueAHostThatBootsWhileCutOffRecordsNothing` in `internal/host/agent`.
