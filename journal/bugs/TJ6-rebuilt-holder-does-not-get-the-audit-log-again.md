# TJ6: a rebuilt holder does not get the audit log again

State: fixed

**Found by** a test of [the copying of pins](../copying-pins.md).

**How it showed.** Two clusters lost their disks within six hours. Their pins had been copied again meanwhile, and the audit log had not.

**Cause.** The whole log was sent only that often.

**Fix.** Each turn asks after the last entry that was sent, and sends all if it is gone. That holds for a main group and its other groups too.

**Test.** `TestAnAuditLogOutlivesItsCluster` in `internal/store/catalog`.

**Cost.** One small call from each recorder every 2 s.
