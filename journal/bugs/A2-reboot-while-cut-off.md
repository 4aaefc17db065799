# A2: a host that reboots while cut off runs its services unrecorded

State: fixed

**How it showed.** All windows stayed broken after the link was mended, until someone restarted the services.
**Cause.** The agent made the host folder only once it knew the fleet's time, and services wait ten seconds.
**Fix.** After 3 s without its recorders (8 s on a new host), the agent makes the folder with a provisional clock, and services begin their rings. Once it is on the roster and knows the time, each takes a new checkpoint. What came before is a hole and is not stored, since its stamps could lie in any time.
**Test.** `TestAHostThatStartsWhileCutOffRecordsItsServices` in `internal/host/agent`
**Cost.** None. The time until a recorder answers is a hole, as before.
**Checked.** A new host's agent was started cut off, killed, and started again with its link. Its service was recorded from then, and replayed exactly. The time before stayed sealed without it, which [S4](S4-host-that-never-joined.md) now corrects.
