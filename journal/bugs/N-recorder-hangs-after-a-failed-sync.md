# N: a recorder hangs after a failed sync, and neither serves nor exits

State: fixed

**How it showed.** A harsh storm at 0ea9255 (seed 894096477) said NO HEALING. A recorder's syncs had been made to fail. It closed its port in order to exit, but was still there over three minutes later, so nothing restarted it. The other two recorders went on sealing.
**Cause.** Since [N-failed-sync-panics](N-failed-sync-panics.md), a failed commit in the embedded etcd ends only its goroutine, which holds the backend's read lock. A read of the roster then waited for that lock, whatever its context said, and the recorder waits for that reader before it exits. A dump of its goroutines showed both. A full disk could do the same in 0.2.0 (reasoned).
**Fix.** Reads and writes of etcd run in a goroutine of their own, and the caller returns when its context ends. Changes of etcd's membership take other locks, and are as they were.
**Test.** `TestCallsEndThoughAFailedCommitLeftEtcdLocked` in `internal/store/roster/etcd`
**Cost.** Reasoned: one goroutine for each call. A call that meets the held lock stays in memory until the process ends.
**Checked.** By reading only. A transaction that is given up may still be applied, as after any error from etcd, and its callers read the roster again.
