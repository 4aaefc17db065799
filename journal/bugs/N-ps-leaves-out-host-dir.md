# N-ps-leaves-out-host-dir: `ps --json` leaves out a field for some nodes

State: fixed

**How it showed.** Found in trials on unfamiliar services. A script that read `host_dir` of every node failed at the first recorder.
**Cause.** The field was omitted when empty, as it is for recorders and outside peers.
**Fix.** It is always there.
**Test.** `TestEveryNodeHasTheSameFieldsInJSON` in `internal/devcluster`
**Cost.** None.
