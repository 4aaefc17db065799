# SJ1: A copy with no backup forgot a write between two checkpoints

State: fixed

**Found by** a trial on an outside application.

**How it showed.** One replica found a key absent in its run-up, and another set it before its own checkpoint. A delayed read found nothing on the copy, and the verdict was a false `caused`, confirmed.

**Cause.** A key took its first value from any log, also from before the last client's log began. Only shortened windows left that time out.

**Fix.** With no backup, every request that ends before the last log of a client's service begins counts as made, and shows nothing. So does a read that is in flight then. A replica with no connection in its log counts too.

**Test.** `TestACopyWithNoBackupKnowsAKeyOnlyWhenAnAnswerProvesIt`, which seeds 300 hidden keys with lifetimes and staggered checkpoints; `TestAReplicaWithNoConnectionInItsLogMayHaveWrittenBeforeIt`.

**Cost.** A key that is used only between the first and the last checkpoint is no longer known.
