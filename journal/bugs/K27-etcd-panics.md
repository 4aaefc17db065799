# K27: a recorder panics in etcd or its index

State: fixed

**How it showed.** `tocommit is out of range` when a frozen leader woke; `need non-empty snapshot` in this package's tests on a busy machine; and a panic when another program filled the disk.
**Cause.** A member could come back under its old id with a shorter log: by resuming a rolled-back copy while the leader was frozen; by resuming one once its disk had caught up, and electing a leader that lacked what the third member knew to be committed (the snapshot panic); or, by reading, by giving up on a slow founding and founding again. etcd and Pebble both treat a failed write as fatal.
**Fix.** A member that resumes first raises its term above any leader's. One whose disk was not known to be whole drops its log if all its peers are up. The ids of a new etcd come from a nonce of each member, and no member uses the same ones twice. A fatal error for want of room ends only the member, which joins anew once there is room. The index waits for room. K27 also mentions four images of 600 that were lost for no known reason; that was not looked into here.
**Test.** `TestALeaderThatWakesCannotCrashAMemberThatWasRolledBack`, `TestALogThatMayBeRolledBackElectsNobodyWhileAllAreUp`, `TestAMemberNeverStartsAnEmptyLogUnderAnOldID` and `TestAFullDiskStopsTheMemberAndNotTheRecorder` in `roster/etcd`, `TestTheIndexOutlastsAFullDisk` in `recorder/disk`
**Cost.** Protocol: one field in `Health`. A member that was stopped by a full disk may leak its goroutines until the recorder restarts (reasoned).
**Checked.** 30 runs of its tests in `roster/etcd` and `recorder/disk` on a loaded machine. None failed.
