# O9: time is sealed with no proof that its cut is closed

State: fixed

**Found by** a review of the limits that the documents admit.
**How it showed.** A host is cut off for over 2 minutes, and then ships its spool. The early part of that time is sealed, and `check` says `closed: false`. No window has been seen to lack a cause for it; the host's stamps would have to be 2 minutes ahead.
**Cause.** `Prover.Outwaited` takes 2 minutes of later logs in place of a watermark.
**Tried at first.** Nothing in code. To call that time partial would unseal, for good, every outage that a spool is meant to survive. The first later exchange does give proof, but the seal would need an index to find it, and a pull would read all the logs up to it.
**Fix.** The time-out is deleted. The seal probes later summaries for an exchange, and a pull reads on to the first one; see [closing-cuts.md](../closing-cuts.md).
**Test.** `TestNoTimeOutClosesACut`, `TestAStoredSealStandsWithoutAWatermark` and `TestWhatIsCalledSealedIsPulledAndClosed` in `internal/store/catalog`
