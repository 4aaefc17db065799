# O27: a clock that jumps while its host is cut off misplaces events

State: fixed

**Found by** a review of the limits that the documents admit.
**How it showed.** A host is cut off for 10 s, and its clock jumps by 3 s. A cause that passes outside the record in that time is placed 2.9 s after its effect.
**Cause.** The exchanges on both sides show the jump, and not when it came. In the host's own logs it looks like a pause.
**Tried at first.** Nothing in code. Any instant that is chosen for the jump is wrong for some run. To make the whole silence a gap would be right, at the cost of time that replays exactly.
**Fix.** No design can place those events, as in [O16](O16-cause-outside-the-record.md). They were marked, but `check` said that the clocks were out by 61 ms at most. It now calls their order unknown, and names the host and the time; see [closing-cuts.md](../closing-cuts.md).
**Test.** `TestAnEstimateIsAsAccurateAsItSays` in `internal/clockbounds`; `TestCheckStatesNoBoundForAHostThatWasCutOff` in `internal/query/inspect`
