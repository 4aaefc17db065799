# F2: a cured crash still restarts

State: fixed

**How it showed.** Two lives ran on one port, and probes were refused by a service that was up.

**Cause.** Each life began at its recorded time, and a recorded connect was never questioned.

**Fix.** A life whose predecessor had ended by itself, and is still running, is left out; if that was told to stop, the restart waits for it. Both are listed, since the supervisor is not recorded. A refused connect no longer stands if a listener is open that was not.

**Test.** `TestARestartWaitsForTheLastLifeToEnd` and `TestARecordedConnectHoldsOnlyWhileItsListenerIsAsRecorded` in `internal/rerun/simkernel`

**Cost.** None.

**Checked.** The case passes, and the test fails with the fix disabled.
