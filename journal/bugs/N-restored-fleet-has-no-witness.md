# N: a restored fleet seals without a host that nobody remembers

State: fixed

Nothing false is said. No design can end the rest, which is [a limit of a seal](../../docs/inventory.md#what-a-seal-does-not-cover).

**In 0.8.** Every window names its hosts and their inventories, and says that other services may have run, so it makes no false statement. On Kubernetes the controller's census names such a host's pods as missing (`TestACensusNamesThePodsThatRanBeforeTheirNodeWasAwaited`). Elsewhere time is still sealed without it; see [the inventory](../inventory.md).

**Found by** a review of the fixes for restored recorders.

**How it showed.** All recorders of a one-cluster fleet are restored from a backup that is older than a host. That host's agent is away, no other agent has heard of it, and there is no archive or its bucket is down. Time is sealed without the host.

**Cause.** Every node that can be reached holds just what it would if the host had never joined, and the recorders had merely been off.

**Tried.** No rule can tell those two runs apart. Keeping all time open after any outage of the recorders, until the bucket answers or an operator confirms, would break the promises that sealing resumes by itself and never waits for the bucket. A host that [the config lists](KB10-the-config-lists-no-hosts.md) is awaited all the same.

**Test.** `TestAWindowClaimsOnlyTheHostsAndTimesThatWereAccountedFor` in `internal/store/catalog` shows that the window does not claim the newer host.
