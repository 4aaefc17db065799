# S8: a cut-off host whose clock ran ahead, and which restarts, ships effects before their causes

State: partly fixed

**How it showed.** By reading.

**Cause.** Only the host folder noted that a clock was set back, so the next boot believed the spool.

**Fix.** The agent gives up a spool whose last promise, from an earlier boot, is over 10 s ahead of the fleet's time. If the machine was off for longer than its lead, that shows nothing. So a reader also reports each write whose stamp its hole does not outlast, by sender and event number, and the seal refuses the time of the sender's events up to that write. That needs no clock. It reaches 10 minutes, since a tag may be forged. What remains is a clock that gains more than that in small steps, on a machine that is then off for longer still.

**Test.** `TestASpoolThatAnEarlierBootStampedFarAheadIsNotShipped` in `internal/agent`, `TestAnUnfollowedWriteIsReportedUntilItsTime` in `internal/collect`, `TestTheCausesOfAnUnfollowedWriteAreInNoWindow` in `internal/seal`; open: `TestKnownIssueAWriteOverTenMinutesAheadIsNotReported` in `internal/collect`

**Cost.** That spool is a hole. A forged tag can cost 10 minutes of sealed time, where it cost 30 s (reasoned).
