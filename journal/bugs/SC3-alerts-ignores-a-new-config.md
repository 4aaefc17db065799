# SC3: `alerts` pins nothing once the recorders have changed

State: fixed

**Found by** a test of the operator's tools.

**How it showed.** After a recorder was replaced or a group added, every alert got a 503 until `reprise alerts` was restarted, while `/readyz` said 200.

**Cause.** It opened one catalog as it started, and did not follow the config or its certificates.

**Fix.** It runs under `followConfig`, as the monitor does. Its listener stays open meanwhile.

**Test.** `TestAlertsArePinnedInAGroupThatWasAdded` in `internal/cli`.

**Cost.** None.
