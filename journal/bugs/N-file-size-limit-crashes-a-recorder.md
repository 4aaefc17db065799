# N: a recorder panics when it meets a limit on file size

State: open

**How it showed.** In a harsh storm at 0ea9255 (seed 894096477), four recorders exited with code 2, each within half a second of being given an `RLIMIT_FSIZE` of 0, which is how storms fill a disk. The limit also kept the panic out of their logs, so the checker did not complain. Each started again, and every window was exact. An etcd member alone under that limit ends in `panic: failed to save Raft hard state and entries: ... file too large`.
**Cause.** `EFBIG` is not among the `diskErrors` of `internal/roster/etcd`, so etcd's fatal message ends the process. `ENOSPC` and `EDQUOT` are, so storms do not take the path that a full disk takes there.
**Tried.** Nothing yet. Add `EFBIG` to that list, and have the checker complain of a node that exits with code 2. Run storms on it first: it sends every such fault down the path on which [a recorder hung](N-recorder-hangs-after-a-failed-sync.md), where a crash and a restart are now safe.
**Test.** `TestKnownIssueALimitOnFileSizeCrashesARecorder` in `internal/roster/etcd`
**Cost.** None.
