# SJ4: A backup was dated by a time that the history did not print

State: fixed

**Found by** a trial on an outside application.

**How it showed.** A snapshot from just before a history's printed time gave a verdict on a pull of that time. On the history's window a write was made twice, and the backup was blamed.

**Cause.** That window begins with an epoch, and a backup is taken to be no later than its window's beginning.

**Fix.** The window holds the time that the history printed, and a backup is dated by that.

**Test.** `TestABackupHoldsTheRunUpUnlessItsFileIsOlder`, and `TestTracesCrossAProxyAndNameTheOperationsOfStores`, which compares the two times.

**Cost.** One field of the manifest, `searched_from`. An older history's window lacks it.
