# N: a listed life can run unrecorded in sealed time

State: fixed

Nothing false is said. No design can end the rest, which is [a limit of a seal](../../docs/inventory.md#what-a-seal-does-not-cover).

**Found by** a review of [inventories](../inventory.md).
**How it shows.** A life runs for up to 30 s before a recorded process, or for up to 10 s after its last. That time is sealed, though whatever ran then is not recorded, and may have served requests.
The window names each such time of over 0.25 s in `between_processes`, as [the manual](../../docs/inventory.md#what-is-sealed) says.
**Cause.** The ledger states that time as allowed, and only time that it states as missing keeps a seal back (`startAllowance` and `exitAllowance` in `internal/host/inventory`).
**Why no design ends it.** A script that migrates a database for 20 s and then starts the service, and a stock build that serves for 20 s and then starts a recorded one, give the platform and the agent the same lives and rings. The first is a deploy, which must seal.
**Options.** With no allowance, every start by a script breaks time, as does every start on Kubernetes, whose times are whole seconds. To list the time as a gap of that one service would refuse `pull --process` across each of its deploys. Looking at what the life runs works only under `up`, which does so.
So the time is sealed, and the window says whose and when.
**Test.** `TestTheTimeAroundALifesProcessIsNamed` in `internal/host/inventory`.
