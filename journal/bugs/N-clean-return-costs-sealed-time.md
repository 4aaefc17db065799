# A host that left cleanly makes a hole, or voids seals, when it returns

State: fixed

**How it showed.** An idle host left, rebooted and started its agent. The fleet's time was broken for 25 ms. With no reboot, the seals of all the time that it was away were void, so that time depended again on reaching every cluster, and could show as partial until the host's next summary was in a manifest.

**Cause.** The fix of A1 took every return without a reboot as proof that the host had run on. After a reboot, the first promise began when the folder was opened, a little after the join. And a summary could be shipped before the join.

**Fix.** After a farewell, an agent joins before it records, as a new host does, and says whether any service has come to its folder. The removal stands if none has. A new folder promises from the join. A join that was asked before the farewell is ignored.

**Test.** `TestAHostThatLeftReturnsWithNoLossOfSealedTime` in `internal/host/agent`, `TestADelayedJoinDoesNotUndoAFarewell` in `internal/store/roster`

**Cost.** Protocol: a new field in the request to join. Availability: such an agent is not ready until the roster answers or a service appears; after a reboot its services wait as on a new host (reasoned).
