# QR4: a pin stops a full cluster from deleting

State: fixed

**Found by** an independent test of the fixes to pins and retention, as a lead. The test below confirmed it.

**How it showed.** One cluster's disks were full, so only the other stored a new pin. The full one never finished another sweep, so it could delete nothing.

**Cause.** Since the fix of [QO1](QO1-restored-cluster-forgets-a-pin.md), every sweep copies the other clusters' pins. A sweep that found one ended there, even if it could not store it.

**Fix.** A sweep ends early only if it has stored a pin. Otherwise it deletes what has expired, and the next one tries again.

**Test.** `TestAPinThatAFullClusterCannotStoreDoesNotStopItsSweeps` in `internal/store/recorder`.

**Cost.** A pin keeps nothing in a cluster until it is stored there, so a full cluster may make room by deleting that pin's time, if it is older than `keep_for`. `pin list` then exits 1.
