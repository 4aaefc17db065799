# N: a process that starts while its agent is down gets no `mode` order

State: fixed

**Found by** a lead from an independent test of the operator's tools.

**How it showed.** By reading: such a process records as usual until its agent is back, though the order is `off`.

**Cause.** The agent matches each order to a process, and writes the mode into that process's ring.

**Tried at first.** There was no time for an attempt. The orders would have to be in the host's page, and the shim would have to match their patterns as it starts, which changes what every service and agent share.
**Fix.** The agent writes the orders in the host folder, and a process matches them as it starts. A service must be built again for that; see [orders.md](../orders.md).
**Test.** `TestAProcessTakesItsModeFromTheHostFolder` in `internal/shim/live`; `TestAProcessThatStartsWhileItsAgentIsStoppedObeysItsMode` in `test/fleet`
