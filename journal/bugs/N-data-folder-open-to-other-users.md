# N: another user can lock a node's data folder, and read audit entries there

State: fixed

**How it showed.** In a data folder that was made beforehand with mode 755, any user could open `lock`, `index` and `overflow`. A lock on the first, taken while the node is down, keeps it from starting. The last holds audit entries while the disk is full.
**Cause.** Pebble's file system creates files that all can read. Only the packs, the spool and etcd had private folders.
**Fix.** A node makes those three private. A user who opened one before that keeps it, so a private data folder is still best.
**Test.** `TestOtherUsersCannotLockOrReadADataFolder` in `internal/cli`
**Cost.** None.
