# N: a stall in a rerun can make an audit pass for a rival

State: fixed

**How it showed.** By reading. A request counted as an audit only if it began after the delayed one had ended, and that end was worked out from the rerun, less the delay. If the delayed request met a stall there, the audit seemed to overlap it.
It then did not have to run again, so an audit that came too soon gave `cured`.
**Fix.** The recorded end counts too.
**Test.** `TestAnAuditIsKnownByItsRecordedTime` in `internal/query/verdict`
