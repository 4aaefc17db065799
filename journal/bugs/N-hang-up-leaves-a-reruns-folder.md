# N: SIGHUP leaves an unfinished rerun's folder

State: fixed

**How it showed.** After a terminal closed, the folder was left, and was refused as damaged.
**Cause.** Only SIGINT and SIGTERM were caught.
**Fix.** SIGHUP interrupts a rerun as those do, unless it is ignored, as under `nohup`.
**Test.** `TestAHangUpDoesNotKillARerun` in `internal/cli`; `TestRerunChangesJustWhatItIsAskedTo` in `test/conformance` shows that an interrupted rerun leaves nothing
**Cost.** None.
**Checked.** SIGHUP also killed an export, and left its hidden draft. That is fixed in the same way (`TestAHangUpDoesNotKillAnExport` in `internal/cli`).
