# N: four leads on the operator's tools that were no bugs, or were fixed already

State: fixed

**Found by** an independent test of the operator's tools.

**Summaries of the first release are sent again.** Every agent sends its last pack again after a restart, since it cannot know what was shipped. Each copy names chunks that exist, and reports no loss: `TestASpoolThatTheFirstReleaseHadShippedBlocksAndSpoilsNothing` in `internal/host/agent`.

**Skipped time is missing from status.** It is listed among the archive's gaps. `TestSealedTimeThatRecordersComeBackWithoutIsLost` in `internal/store/catalog` checks that.

**A backdated certificate voids signatures.** No date is checked for stored data, since [M15](M15-renewed-authority-voids-the-recording.md).

**A pin that is retried too late is removed.** It was never confirmed, and both commands exit 1. Nothing shows that it came before the horizon, so to hold it could promise time that is partly deleted.
