# N: `check` calls a sound window damaged after a send on a closed socket

State: fixed

**How it showed.** `TestLargeFleetReplaysAcrossKillsAndADeploy` failed on a starved machine. `check` exited 5 on a sealed window: a delivery of `Announce` was "not stamped after its cause", which was a send of `Post` 2.2 s later, to another service.
**Cause.** A send that names no connection waits in `check`, by descriptor, for the next event on that descriptor that names one. Every closed socket has the descriptor -1. So a send on one closed socket took the connection of a reply that was delivered from another, and replaced the send that had the same stream number there. The window was right. 0.2 and 0.3 have the same code.
**Fix.** A send on a closed socket does not wait. Its bytes never left, so it has no delivery.
**Test.** `TestASendOnAClosedSocketIsNotTakenForAnotherConnections` in `internal/query/check`. The window that showed it now passes `check`, with 179,200 deliveries paired.
**Cost.** None.
