# TD5: the slow stop of a unit with no main process broke the time

State: fixed

**Found by** a test of the fix for oneshot units, on real systemd. It was never in a release.
**How it showed.** A forking unit with `GuessMainPID=no` and an `ExecStopPost` of 14 s was stated to have run unrecorded.
**Cause.** Such a unit is dated by its last change of state. The rule that keeps an earlier start let its end move to each later change.
**Fix.** Its first end is kept, and it counts as stopping, since that end may be late.
**Test.** A row of `TestAnInvocationLastsOnlyWhileItsMainProcessMayHaveRun`.
**Cost.** None.
