# O7: time is sealed without a service on a host that has left

State: fixed

Nothing false is said. No design can end the rest, which is [a limit of a seal](../../docs/inventory.md#what-a-seal-does-not-cover).

**In 0.8.** A host no longer leaves while its inventory runs a service, expects to, or is silent. Every window names its hosts and their inventories, and says that other services may have run, so it makes no false statement. On Kubernetes the controller's census names such a host's pods as missing (`TestACensusNamesThePodsThatRanBeforeTheirNodeWasAwaited`). Elsewhere time is still sealed without it; see [the inventory](../inventory.md).

**Found by** a review of the journal.

**How it shows.** An agent is stopped while its host is idle, and the host leaves. A service then starts there, and sends no tag to a recorded process, nor anything from an address that is unknown. Time is sealed without it, and gains its events when the agent is back. A host that runs on after `hosts remove` is the same.

**Cause.** The agent gets the same signal whether its machine is retired or only its maintenance begins. Every other node then sees the same in both, and the first must be sealed.

**Tried.** An agent that never says farewell was built, so that a host leaves only by `hosts remove`. A host that was retired as the documents say then never left. Every scale-down would keep all later time from being sealed, which is [A1](A1-a-host-can-never-leave.md) again, and a wrong removal would still give this bug. It was undone.
The start notices of 0.5, on that page, narrowed this to machines that are cut off or have restarted. They took seals back, and were not built again.

A host that was declared with `hosts add` never leaves by itself. The drop-in in `deploy/systemd` starts the agent with any recorded service.

**One false statement was left.** A window in which the host left named it, and so claimed it to the window's end. The rest is now under `unwatched`.

**Test.** `TestAWindowClaimsOnlyTheHostsAndTimesThatWereAccountedFor` in `internal/store/catalog`.
