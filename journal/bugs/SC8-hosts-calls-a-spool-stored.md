# SC8: `hosts` calls a spool stored

State: fixed

**Found by** a test of the operator's tools.

**How it showed.** Full recorders refused a host for longer than `fence_after`. `hosts`, `status` and the monitor then said that it was stored through seconds ago.

**Cause.** They showed `Manifest.Heard`, which also moves when a fenced host joins again.

**Fix.** They show `Manifest.StoredThrough`, which moves at a join only if the host is new or had left with a farewell.

**Test.** `TestJoiningAgainStoresNothing` in `internal/seal`.

**Cost.** None.
