# N: a rerun lists names as assumed that no change can have touched

State: fixed

**How it showed.** In 24 of 24 reruns of three Raft replicas on one host, `a/snapshots` was said to hold what another process had made, and each new snapshot's name was listed three times. The entries that mattered were hard to find among them.
**Cause.** Two relative paths were taken for one if their last elements were the same. A missing name was blamed on any removal by a neighbour. And a lookup was doubted if the live run changed that name at any time, even afterwards.
**Fix.** One path must end like the whole of the other. Where a neighbour's paths are known, only those count. Only changes before the recorded lookup count.
**Test.** `TestTheFolderOfAnotherReplicaIsNotAssumed` and `TestALookupBeforeTheNamesFirstChangeIsNotAssumed` in `internal/rerun/simkernel`
**Cost.** None.
