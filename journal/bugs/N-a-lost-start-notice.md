# N: a service whose start notice was lost is left out, though it says that it runs

State: fixed

**How it showed.** Found by a review of the fix for [A1](A1-a-host-can-never-leave.md). A host had left, and a service started there while the recorders were restarting. Time was sealed without it from then on, although they took its standing notice in each epoch.
**Cause.** A start notice is sent once. A standing notice never undid a farewell, since the start notice was taken to have said when that ended.
**Fix.** A standing notice also says when its service began. It voids a removal, after a farewell too, unless the host was awaited again within a second of that beginning.
**Test.** `TestAServiceWhoseStartNoticeWasLostIsAwaited` in `internal/store/roster`
**Cost.** Reasoned. If a start notice is lost, all the time since the farewell is partial until the host's agent is back. Until the first standing notice counts, up to an epoch and 30 s later, time is still sealed without the service. That notice is 8 bytes longer.
**Checked.** In a fleet, the host was absent after the fix, and the same span held the service once its agent was back.
A second review found [a removal between two notices](N-removal-between-two-notices.md).
