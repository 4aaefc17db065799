# N: a call that was never recorded is not taken for a possible cause

State: fixed

**How it showed.** A real process was stopped in a system call, and an outside client that saw this called another process. If the first was then killed, or the window ended before it continued, `why` said `concurrent` of its last events and their effects. Between machines those effects were not marked. A longer window said `unknown` of the same two events.
**Cause.** The fix for [a stopped call](N-effect-of-a-stopped-call.md) needed the call's record.
**Fix.** A process's last event in a window, or its last before it was killed, counts as a way out if over 50 ms pass after it.
**Test.** `TestACallThatWasNeverRecordedMayBeACause` in `internal/query/inspect`. `TestCauseThroughTheOutsideIsUnknown` wants the same answers as before, of processes that now show by a timer that they were not stopped.
**Cost.** An idle process leaves the same log, so `why` says `unknown` of what led to its last event and what others learn from outside afterwards. On Larkspur no mark changed, nor any of 120 answers (measured).
**Checked.** On real windows of streams, 200 answers are those of 0.3. A process that ticks each second is still `concurrent` with outside requests; one that falls silent for good is `unknown` against the later ones (45 of 53 pairs), as the cost says. The changed test still fails for each of five mistakes that were put in: an exit, or any call, is no way out; a read is one; no uncertainty; too much.
