# QC6: spooled time is lost when its binary expires

State: fixed

**Found by** an independent test of retention.

**How it showed.** A host was cut off for longer than `keep_for`. Its spool was whole, but every checkpoint in it was then reported lost.

**Cause.** An agent ships a binary, its root image and a checkpoint's base once. Recorders dated them by the last summary that had arrived, and deleted them.

**Fix.** The sweeper keeps the last run-up of checkpoints, with their binaries, of each host or machine that has shipped nothing since the horizon. It also keeps that host's chunks which no summary names yet. They are released when the host leaves or is removed, or a run-up after it has caught up. Keeping them in the spool was rejected: that needs compaction, and takes the space that an outage needs.

**Test.** `TestWhatASilentHostLastNamedIsKeptUntilItIsRemoved` in `internal/store/recorder`.

**Cost.** 17 minutes of a dead host's checkpoints stay until `hosts remove`.

**The second fix.** A host that was removed, and returned after `keep_for`, still reported its spooled checkpoints as lost. So could one that was cut off just after it was told that another host's copy of a binary was stored.
The host now keeps every chunk that an unshipped summary names, or that its collector may name again, and stores it again if the recorders lack it ([deleting.md](../deleting.md#spools)).
`TestASpoolOutlastsTheRecordersCopyOfItsBinary` in `internal/host/agent`, and the seeded `TestWhatAnUnshippedSummaryNamesStaysOnTheDisk` in `internal/host/spool`, show it.

The first fix stays, since a spool that 0.7 wrote has no such copies.
