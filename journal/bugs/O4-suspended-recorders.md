# O4: hosts discard their spools when all their recorders are suspended

State: partly fixed

**Found by** a review of the limits that the documents admitted.

**How it showed.** The recorders came back with a time that was behind by the length of the suspension. Each host took its own clock to have jumped, stepped back, and gave up its rings and its spool.

**Cause.** A suspended machine's monotonic clock stands still, and a majority of recorders was always believed.

**Fix.** An agent tells its time as it asks for a recorder's. If the recorder's wall clock has jumped ahead within the last minute, and the host is ahead by the same amount, the recorder steps forward before it answers. Either sign alone moves nothing.

**Test.** `TestSuspendedRecordersCatchUpWithTheirHosts` and `TestAHostWhoseClockJumpsMovesNoRecorder` in `internal/host/agent`.

**Cost.** One field in the clock request, which 0.6 ignores.

**Left.** A hypervisor's pause can stop the wall clock too, until NTP corrects it. The recorders then see exactly what they would if the host's clock had jumped, in which case its spool is out of order and must not be sealed. Following a majority of hosts was rejected: hosts on one hypervisor jump together, and a fleet whose time jumps deletes its windows. See `TestKnownIssueRecordersPausedWithTheirWallClocksTurnAHostBack`.
