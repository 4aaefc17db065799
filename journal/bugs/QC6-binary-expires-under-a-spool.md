# QC6: spooled time is lost when its binary expires

State: partly fixed

**Found by** an independent test of retention.

**How it showed.** A host was cut off for longer than `keep_for`. Its spool was whole, but every checkpoint in it was then reported lost.

**Cause.** An agent ships a binary, its root image and a checkpoint's base once. Recorders dated them by the last summary that had arrived, and deleted them.

**Fix.** The sweeper keeps the last run-up of checkpoints, with their binaries, of each host or machine that has shipped nothing since the horizon. It also keeps that host's chunks which no summary names yet. They are released when the host leaves or is removed, or a run-up after it has caught up. Keeping them in the spool was rejected: that needs compaction, and takes the space that an outage needs.

**Test.** `TestWhatASilentHostLastNamedIsKeptUntilItIsRemoved` in `internal/store/recorder`.

**Cost.** 17 minutes of a dead host's checkpoints stay until `hosts remove`.

**Left.** A host that was removed, and returns after `keep_for`, still reports its spooled checkpoints as lost: `TestKnownIssueTheBinaryOfARemovedHostsSpoolExpires`.

Two designs were weighed for that, and neither was built. Keeping a removed host's checkpoints leaves no way to free a dead host's, since removal is the statement that it will not return. Keeping them on the host needs a second spool of every binary and base in use. Only that would also cover a host that is cut off just after it was told that another host's copy of a binary is stored.
