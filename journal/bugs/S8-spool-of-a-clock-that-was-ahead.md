# S8: a cut-off host whose clock ran ahead, and which restarts, ships effects before their causes

State: fixed

**How it showed.** By reading.

**Cause.** Only the host folder noted that a clock was set back, so the next boot believed the spool.

**Fix.** The agent gives up a spool whose last promise, from an earlier boot, is over 10 s ahead of the fleet's time. If the machine was off for longer than its lead, that shows nothing. So a reader also reports each write whose stamp its hole does not outlast, by sender and event number, however far ahead it is, and the seal refuses the time of the sender's events up to that write. That needs no clock. A tag may be forged, so a lead of over 10 minutes counts only against summaries that were shipped after their machine restarted (`Summary.Inherited`). A host that does not restart gives those events up by itself.

**Test.** `TestASpoolThatAnEarlierBootStampedFarAheadIsNotShipped` and `TestASpoolOfAnEarlierBootIsShippedAsSuch` in `internal/host/agent`, `TestAnUnfollowedWriteIsReportedUntilItsTime` and `TestAWriteOverTenMinutesAheadIsReported` in `internal/host/collect`, `TestTheCausesOfAnUnfollowedWriteAreInNoWindow` and `TestAWriteThatIsHoursAheadBlocksOnlyASpoolOfAnEarlierBoot` in `internal/seal`

**Cost.** That spool is a hole. A forged tag can cost 10 minutes of sealed time, and the inherited spool of the process that it names. A reader's summaries repeat up to 32 such writes until their time, and keep the nearest. Format: one flag in a summary (reasoned).

**Checked.** The tests fail without the check of unfollowed writes, its limit, or the mark on an inherited spool.
