# O6: time is sealed without a service whose host has not enrolled

State: fixed

Nothing false is said. No design can end the rest, which is [a limit of a seal](../../docs/inventory.md#what-a-seal-does-not-cover).

**In 0.8.** Every window names its hosts and their inventories, and says that other services may have run, so it makes no false statement. On Kubernetes the controller's census names such a host's pods as missing (`TestACensusNamesThePodsThatRanBeforeTheirNodeWasAwaited`). Elsewhere time is still sealed without it; see [the inventory](../inventory.md).

**Found by** a review of the journal.

**How it shows.** A new machine runs a service before its agent has reached a recorder. That time is sealed without it if it has no traffic with a recorded process, or if that comes from a public or a named address, such as a proxy's.

**Cause.** Until its agent has enrolled, such a service has no key, no tags and no recorder's address.

**Why no fix is possible.** Compare that run with one in which the machine does not exist, or a stranger behind the same proxy sends the same bytes. Every enrolled node sees the same in both, and the second must be sealed.

| Option | Why not |
|---|---|
| A header on the calls of a service that awaits its agent | It has no key, so any client of a public endpoint could send that header and stop all sealing. A silent service would still be missed. |
| Take the time back when the host enrols, as 0.5 did | The seal was false until then, and it is no longer final. |
| Tell the fleet of the host beforehand | That is `hosts add`, or [`hosts` in the config](KB10-the-config-lists-no-hosts.md), which closes the gap for the hosts that it names. |

**One false statement was left.** A window in which the host enrolled named it, with no times, and so claimed it from the window's start. The time before is now under `unwatched`.

**Test.** `TestAWindowClaimsOnlyTheHostsAndTimesThatWereAccountedFor` in `internal/store/catalog`.
