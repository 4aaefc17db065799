# S8: a cut-off host whose clock ran ahead, and which restarts, ships effects before their causes

State: fixed

**How it showed.** By reading.

**Cause.** Only the host folder noted that a clock was set back, so the next boot believed the spool.

**Fix.** The agent gives up a spool whose last promise, from an earlier boot, is over 10 s ahead of the fleet's time.

**Test.** `TestASpoolThatAnEarlierBootStampedFarAheadIsNotShipped` in `internal/agent`

**Cost.** That spool is a hole.
