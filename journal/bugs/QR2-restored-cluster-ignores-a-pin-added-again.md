# QR2: a restored cluster ignores a pin that was added again

State: fixed

**Found by** an independent test of the fixes to pins and retention.

**How it showed.** A pin was added and removed before one cluster's backup, and added again after it. Once restored, that cluster deleted the window at `keep_for`.

**Cause.** A cluster copied only the pins that it had never heard of.

**Fix.** It also copies one that it has as removed, if another cluster holds it at least two turns later, which is what adding takes.

**Test.** `TestAClusterAdoptsAPinThatWasAddedAgainAfterItsBackup` in `internal/store/recorder`.

**Cost.** Each cluster counts its own turns. If they differ, a sweep that races with `pin remove` can bring the pin back. `pin list` shows it, and it can be removed again.
