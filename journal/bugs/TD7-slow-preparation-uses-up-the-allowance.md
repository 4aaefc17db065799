# TD7: a slow `ExecStartPre` used up a oneshot unit's allowance

State: fixed

**Found by** a test of the fix for oneshot units, on real systemd. It was never in a release.
**How it showed.** After 33 s of preparation, a first command of 3 s that is not recorded was a hole.
**Cause.** The manager has the start of only the latest command, so the life began with the unit's preparation.
**Fix.** It begins no earlier than the last look at which the unit was still preparing.
**Test.** A row of `TestAnInvocationLastsOnlyWhileItsMainProcessMayHaveRun`.
**Cost.** If the agent was away for all of the preparation, that still counts against the allowance.
