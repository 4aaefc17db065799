# N: one host can fill its cluster's recorders

State: fixed

**How it showed.** One agent's certificate stored chunks until the disk was full, and another host's were then refused. With `keep_size`, the oldest windows were deleted to make room for them.
**Cause.** Nothing bounded a host's total, unless the operator set `--host-quota`. We thought that no default could be right, since a window needed every host, and refusing an honest large one stopped all sealing.
**Fix.** Each process now has its own verdict, so a refusal costs only that host. A host may store more while it holds less than four times the free space. Nothing is deleted early. See [full-disks.md](../full-disks.md).
**Test.** `TestTheHostThatHoldsMostIsRefusedFirst`, `TestAShareOutlastsARestart`, `TestWhatARecorderCopiesCountsAgainstTheShare`, `TestAShareReturnsAsItemsExpire` and `TestNothingGoesWithinKeepForWhenRoomIsShort` in `internal/store/recorder`
**Cost.** A cluster with one host uses only 80% of its disks. The index takes about 60 bytes more for each item (reasoned).
