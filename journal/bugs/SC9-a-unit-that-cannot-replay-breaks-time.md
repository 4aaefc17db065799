# SC9: a short unit that is listed as unable to replay breaks time

State: fixed

**Found by** a test of the operator's tools.
**How it showed.** A job of 0.3 s with `REPRISE_REPLAY=false` made holes, as did a restart just before the agent's.
**Cause.** The journal gives no environment, and only an invocation that the manager still showed had one. Likewise, an invocation whose `ExecStartPre` or `ExecCondition` failed was taken for an unrecorded main process.
**Fix.** The manager is asked for the unit's settings by name. Time is missing only with those and with evidence of a main process, and is otherwise named.
**Test.** `TestAUnitIsMissingOnlyIfItsMainProcessIsShownToHaveRunUnrecorded` in `internal/platform/systemd`.
**Cost.** One more run of `systemctl` in a look that finds a new invocation of an unloaded unit. A transient stock unit that no look saw is named, where it broke time.
