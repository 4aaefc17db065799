# Seed 1070219: a run-up held an effect that was stamped before its cause

State: fixed

**How it showed.** Wrong-clock seed 1070219 of the simulation: a host stood still for 44 s while cut off, and a later window's run-up held one of its events from that time.

**Cause.** The host handed over a segment with old stamps under its first promise after the leap. That segment was older than the verdict's horizon, and the hole that should have spoiled it was clipped at the horizon.

**Fix.** A segment that begins before the horizon is not judged until the evidence of that time has been read.

**Test.** `TestARunUpFromBeforeTheHorizonMayBeOutOfOrder` in `internal/seal`; the seed is kept in `TestAHostGoesAstray` in `test/simulation`

**Cost.** A reader lists earlier summaries when it meets such a segment (reasoned).
