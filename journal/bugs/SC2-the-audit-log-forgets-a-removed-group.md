# SC2: the audit log forgets the pulls that a removed group served

State: fixed

**Found by** a test of the operator's tools.

**How it showed.** After a group was drained and removed, `audit` exited 0 without a pull that it had listed before.

**Cause.** A pull was logged only in the group that served it, and `audit` read only the groups of the config.

**Fix.** Every group also stores its entries in its cluster's main group, and notes there once it has sent all the older ones. For a group or a cluster that the manifests know, that the config lacks, and that left no such note, `audit` reads its archive, or exits 1 if the time asked for may have its entries.

**Test.** `TestAPinIsHeldJustIfItPullsAsItFirstDid` in `test/deletion`.

**Cost.** An entry is stored twice. While the main group is down, a client's first fetch of each minute from another group waits up to 500 ms longer. There is a new topic, `handovers`.
