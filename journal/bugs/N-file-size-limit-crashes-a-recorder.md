# N: a recorder panics when it meets a limit on file size

State: fixed

**How it showed.** In a harsh storm at 0ea9255 (seed 894096477), four recorders exited with code 2, each within half a second of being given an `RLIMIT_FSIZE` of 0, which is how storms fill a disk. The limit also kept the panic out of their logs. A recorder with no free descriptor panicked too, within 30 s, when etcd next looked for old files.
**Cause.** `EFBIG` and `EMFILE` were not among the `diskErrors` of `internal/store/roster/etcd`, so etcd's fatal message ended the process.
**Fix.** Those now stop only the member, as do `ENFILE`, `ENOMEM`, `EACCES`, `EPERM`, `EBADMSG` and `ESTALE`. Free space says nothing of such errors, so a member writes a probe file before it starts or asks to join. Otherwise it would change the cluster's membership several times a second.
Three recorders and their agent were each given a limit on file size of 0 for 35 s, and in another run a limit of 3 descriptors. None exited, sealing resumed within 4 s of the end, and the whole time was sealed and replayed exactly.
**Test.** `TestALimitOnFileSizeStopsTheMemberAndNotTheRecorder`, `TestALackOfDescriptorsStopsTheMemberAndNotTheRecorder` and `TestAMemberThatCannotWriteDoesNotAskToJoin` in `internal/store/roster/etcd`
**Cost.** One small write at each start of the member. If the recorder's index fails to be written under such a limit, the recorder still [exits with an error](N-failed-sync-panics.md) (reasoned).
**Checked.** The test of the limit on file size fails without `EFBIG` in the list, and asks more than the one that it replaced: the member must serve again.
