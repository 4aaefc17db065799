# O27: a clock that jumps while its host is cut off misplaces events

State: open

**Found by** a review of the limits that the documents admit.
**How it shows.** A host is cut off for 10 s, and its clock jumps by 3 s. A cause that passes outside the record in that time is placed 2.9 s after its effect.
**Cause.** The exchanges on both sides show the jump, and not when it came. In the host's own logs it looks like a pause.
**Tried.** Nothing in code. Any instant that is chosen for the jump is wrong for some run. To make the whole silence a gap would be right, at the cost of time that replays exactly.
**Test.** `TestKnownIssueAClockThatJumpsWhileCutOffMisplacesEvents` in `internal/clockbounds`
