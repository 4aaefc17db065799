# N: `pull` is refused when every recorder's disk is full

State: fixed

**How it showed.** With under 128 MiB free on all recorders, fetching a chunk failed with "the pull cannot be put in the audit log".
**Cause.** A pull must be logged before it is served, and the entry needed free space.
**Fix.** Each recorder allocates a file of 4 MiB in advance. An entry that finds no room is synced there, is listed by `audit` from there, and moves to the packs once there is room.
**Test.** `TestAPullIsServedAndLoggedWhenEveryDiskIsFull` in `internal/store/recorder`, `TestTheOverflowOutlastsAPowerFailure` in `internal/store/disk`
**Cost.** 4 MiB of each disk. After about 4,000 entries on a disk that stays full, or where a file system cannot allocate in advance and has no block left, pulls are refused as before. Until it has moved, an entry is on one disk only.
**Checked.** On a file system with no free block, a window was pulled and its entry listed. The entry outlasted a kill of all three recorders. A recorder that stops on such a disk refuses to start until there is room, as before.
