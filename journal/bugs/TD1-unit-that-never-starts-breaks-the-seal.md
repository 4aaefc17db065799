# TD1: A unit whose main process never started broke the fleet's time

State: fixed

**Found by** A test of the fix for oneshot units, on real systemd. It was never in a release.
**How it showed.** A unit failed its `ExecStartPre`, and changed state a few seconds later. The time between was broken for the whole fleet.
**Cause.** An invocation in which nothing ran is dated by the unit's last change of state, with no length. The new rule that keeps the earlier start when the main process changes joined two such dates into a life.
**Fix.** That rule applies only where something ran.
**Test.** `TestAnInvocationLastsOnlyWhileItsMainProcessMayHaveRun` in `internal/platform/systemd`.
**Cost.** One condition.
