# D13: a cluster that is rebuilt beside its archive never seals

State: fixed

**How it showed.** All new time was open, waiting for hosts that had been destroyed.

**Cause.** Readers merged the archive's roster into the new one, whose recorders did not know those hosts and so never fenced them.

**Fix.** Hosts that only the archive remembers count as fenced, so new time is partial at once. `reprise hosts remove` drops them, and time is then sealed. `remove_after` does not apply to them.

**Test.** `TestHostsThatOnlyTheArchiveRemembersCanBeDoneWithout` in `internal/store/catalog`

**Cost.** None.

**Checked.** The case passes after the later changes to the roster. Reading the fix found nothing more.
