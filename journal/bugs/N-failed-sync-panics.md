# N: a recorder panics when a sync fails

State: fixed

**How it showed.** With `fsync` made to return EIO under `strace`, each of three recorders ended in `panic: failed to commit tx` or `failed to close Raft storage`. Nothing was lost.
**Cause.** The embedded etcd's fatal messages were caught only for a full disk. Pebble, which holds the index, panics if it cannot write its manifest or sync a folder, and retries other writes for ever, so that deleting and stopping hung.
**Fix.** etcd stops on any error of the disk, forgets its data and joins again. A failed write or sync of the index takes the disk out of service, as one of a pack does: nothing more is acknowledged, the recorder exits with an error that says what to do, and the index is built again from the packs.
**Test.** `TestAFailedSyncStopsTheMemberAndNotTheRecorder` in `internal/store/roster/etcd`, `TestAnIndexThatCannotBeWrittenStopsTheDiskAndLosesNothing` in `internal/store/disk`
**Cost.** Reasoned: the first start after such a failure of the index reads every pack.
**Checked.** With every sync of one running recorder failing, it exited with that error and no panic, started again, and sealing had no gap.
