# F14: a rerun erases an outside server's outage

State: fixed

**How it showed.** Connections succeeded while the server had been down.

**Cause.** Every connect to a known outside address succeeded.

**Fix.** It ends as the recorded connect to that address that is nearest in time, with the same error. If that is 0.1 s away or another process's, it is listed.

**Test.** `TestAnOutsideServerIsDownWhenItWas` in `internal/rerun/simkernel`

**Cost.** None.

**Checked.** The case passes, and the test fails with the fix disabled.
