# QU3: an outside spooler is shown as `unknown`

State: fixed

**Found by** an independent test of the fixes to searches and links.
**How it showed.** An unrecorded server took a line, gave no answer, and passed it on 15 s later to an idle recorded listener. Both peers were `unknown`, and `outside_peers` lacked it.
**Cause.** The fix of [QM1](QM1-paused-server-calls-its-client-outside.md) lets a connection have waited since the backlog was last found empty. For an idle listener that is long ago.
**Tried.** Nothing, for lack of time. A fix needs evidence that the listener was not paused. Undoing QM1 is worse: it calls a recorded peer `outside`.
**In 0.8.** The log has that evidence: a poll that did not report the listener shows that its backlog was empty. A listener that made no poll at all in that time leaves the log of a paused one, so its peer is rightly `unknown`.

**Test.** `TestASpoolerIsOutsideIfTheListenerWasPolledMeanwhile` in `internal/query/inspect`.
