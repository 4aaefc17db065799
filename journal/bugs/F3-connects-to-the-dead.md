# F3: a rerun connects to a dead process

State: fixed

**How it showed.** A health check said "up" to the end, and an HTTP client hung.

**Cause.** A process in step took each recorded connect for granted.

**Fix.** It leaves its log if the listener has closed in the rerun, and is refused. Connections in the backlog of a closing listener are reset.

**Test.** `TestARecordedConnectHoldsOnlyWhileItsListenerIsAsRecorded` in `internal/rerun/simkernel`

**Cost.** None.

**Checked.** The case passes, and the test fails with the fix disabled.
