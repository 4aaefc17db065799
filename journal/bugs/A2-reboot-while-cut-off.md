# A2: a host that reboots while cut off runs its services unrecorded

State: fixed

**How it showed.** All windows stayed broken after the link was mended, until someone restarted the services.
**Cause.** The agent made the host folder only once it knew the fleet's time, and services wait ten seconds.
**Fix.** After 3 s without the time, the agent of a known host makes the folder with a clock that carries on from its last promise. That clock is behind, so what it stamps lies in the restart's hole. It steps forward when a recorder answers.
**Test.** `TestAHostThatRestartsWhileCutOffRecordsItsServices` in `internal/agent`
**Cost.** None. The time until a recorder answers is a hole, as before.
