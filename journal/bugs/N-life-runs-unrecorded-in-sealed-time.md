# N: a listed life can run unrecorded in sealed time

State: partly fixed

**Found by** a review of [inventories](../inventory.md).
**How it shows.** A life runs for up to 30 s before a recorded process, or for up to 10 s after its last. That time is sealed, though whatever ran then is not recorded, and may have served requests.
The window names each such time of over 0.25 s in `between_processes`, as [the manual](../../docs/inventory.md#what-is-sealed) says.
**Cause.** The ledger states that time as allowed, and only time that it states as missing keeps a seal back (`startAllowance` and `exitAllowance` in `internal/host/inventory`).
**Why the platform cannot end it.** A script that migrates a database for 20 s and then starts the service, and a stock build that serves for 20 s and then starts a recorded one, give the platform and the agent the same lives and rings. The first is a deploy, which must seal.
**Options.** With no allowance, every start by a script breaks time, as does every start on Kubernetes, whose times are whole seconds. To list the time as a gap of that one service would refuse `pull --process` across each of its deploys. Looking at what the life runs works only under `up`, which does so.
So the time is sealed, and the window says whose and when.
**Test.** `TestTheTimeAroundALifesProcessIsNamed` in `internal/host/inventory`.

## A server is now caught (KB12)

| Option | Why not, or why |
|---|---|
| Call the time partial if a recorded process had untagged traffic with that host | Not built. A local database, an ingress and a kubelet's probes are such traffic, so most deploys would not seal. |
| Only if it dialled the service's own port | The summaries would need a new section, which every older reader refuses. It also misses a server whose clients are all outside. |
| **The agent watches which sockets listen** | Chosen. A migration does not listen where its service will. It needs no privilege, and no new format. |

**Fix.** Under `up` and systemd, a socket that opens after the life began, has no recorded owner, and closes before a recorded process of that life takes its address, makes that time missing. On real programs, 8 s of a stock build were `broken` and named, and 8 s of `sleep` were sealed.

**Test.** `TestAScriptThatServesInItsServicesPlaceIsMissing` in `internal/host/inventory`.

**Cost.** Two netlink calls in each flush. If some other socket came and went while a script started a service, its time stays open for up to 5 s more.

**What is left.** A program that only calls others (`TestKnownIssueAScriptCanRunAnUnrecordedClientInSealedTime`), one that runs after the last recorded process or for under two flushes, one whose recorded successor takes over 5 s to listen, any while the agent is away, and any in a network namespace of its own, as a pod is. The window still names those times.
