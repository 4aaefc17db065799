# TM2: reading from a copy seals time without a listed host

State: fixed

**Found by** a test of the fix of [TJ2](TJ2-restore-awaits-a-listed-host-before-it-existed.md), which caused it.

**How it showed.** A host was first listed during an outage of its recorders, and that time was rightly refused. Once another cluster was read from its copy, the time was sealed without that host.

**Cause.** Summaries that the recorders lacked were taken to show a restore. A cluster that is down, a lost group and expiry all look the same.

**Fix.** Only a stored seal overrides a presumed host's absence.

**Test.** `TestACopyDoesNotSealAwayAListedHost` in `internal/store/catalog`.

**Cost.** That of TJ2.
