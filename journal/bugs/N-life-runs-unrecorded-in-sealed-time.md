# N: a listed life can run unrecorded in sealed time

State: open

**Found by** a review of [inventories](../inventory.md).
**How it shows.** A life runs for up to 30 s before a recorded process, or for up to 10 s after its last. That time is sealed, though whatever ran then is not recorded, and may have served requests.
The window names each such time of over 0.25 s in `between_processes`, as [the manual](../../docs/inventory.md#what-is-sealed) says.
**Cause.** The ledger states that time as allowed, and only time that it states as missing keeps a seal back (`startAllowance` and `exitAllowance` in `internal/host/inventory`).
**Why it is open.** A life may be a script, whose migration step cannot be told from a stock service. With no allowance, each start by a script would break time.
**Test.** `TestKnownIssueALifeRunsUnrecordedAroundItsProcessInSealedTime` in `internal/host/inventory`. It shows the statement that the seal judges by.
