# F5: a rerun grants a lock that is held

State: fixed

**How it showed.** Every `flock` of the standby succeeded, so there were two leaders.

**Cause.** The model granted all locks.

**Fix.** `flock` and `fcntl` locks get the recorded answer to the same question that is nearest in time, and are listed, since the holder may predate the window or be unrecorded. A lock taken in step is listed once another process that has the file has left its log.

**Test.** `TestALockThatWasRefusedIsRefused` and `TestALockTakenInStepIsListedIfItsHolderMayHaveChanged` in `internal/rerun/simkernel`

**Cost.** None.

**Checked.** The case passes, and the test fails with the fix disabled. A lock that is merely held is not listed.
