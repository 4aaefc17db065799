# K21: a recorder that is restored with its memory can forget a host

State: fixed

Nothing false is said. No design can end the rest, which is [a limit of a seal](../../docs/inventory.md#what-a-seal-does-not-cover).

**In 0.8.** Every window names its hosts and their inventories, and says that other services may have run, so it makes no false statement. On Kubernetes the controller's census names such a host's pods as missing (`TestACensusNamesThePodsThatRanBeforeTheirNodeWasAwaited`). Elsewhere time is still sealed without it; see [the inventory](../inventory.md).

**Fix in 0.6.** A rolled-back quorum holds the bytes of a legal run, so no design can tell. A host that it has forgotten is not enrolled: its traffic is that of an unknown peer or an unknown sender, and that time is refused ([membership.md](../membership.md)). Its agent enrols again within a second of reaching a recorder. Other hosts no longer put it back, which unsealed time.
**Test.** `TestAServiceOnAHostThatIsNotEnrolledIsRefusedOnceItHasTraffic` in `internal/seal`.

**Left (O10).** With no `/dev/vmclock0`, a forgotten host whose services are silent and whose agent is away is still left out, if no other agent remembers it. A signed receipt of its join would not help, since only that absent agent would hold it. The window does not claim that host: see `TestAWindowClaimsOnlyTheHostsAndTimesThatWereAccountedFor` in `internal/store/catalog`.

## Up to 0.5

**How it showed.** A host joins while one recorder is away. Of the two that know, one dies and the other is restored from a snapshot of its disk and its memory. The two that are left close a roster without that host, so time can be sealed without it until its agent or the third recorder is heard.
**Cause.** The note in `--run-dir`, which tells a restart from a rollback, is rolled back too.
**Fix.** Where the hypervisor counts restores in `/dev/vmclock0`, the recorder reads that count each time it vouches for its rosters, and keeps it in its note. If it has changed, the recorder starts afresh, and has no say in the roster until it has caught up with both peers.
Elsewhere, the other hosts are witnesses that the snapshot does not turn back. An agent that sees a host go from the board, and finds that the roster has no trace of it, puts it back with a time before it had joined. That time becomes partial, and its stored seals are void. Recorders repeat the board's list after a start or an outage, since a rolled-back one was ignored as old. Other clusters already remember the hosts that they have seen.
**Tried.** What is left is on a machine with no such device, or whose recorder may not read it: the few seconds until a witness is heard, and a host that no running agent and no other cluster has seen. In one run that happens. In the other the host never existed, and the second recorder's machine was paused from the instant of the snapshot to that of the restore. The two recorders hold the same bytes and hear the same in both, and a pause with one recorder dead must not stop sealing ([the alternatives](../hardening.md)). Only the hypervisor can tell them apart, by its generation id. Linux's `vmgenid` driver uses that to reseed its random numbers, and gives it to no process; it logs a line, which an unprivileged recorder cannot read. So nothing is left to try there. Empty `--run-dir` and restart the recorder before a restored machine is reconnected.
**Test.** `TestARecorderRestoredWithItsMemoryHasNoSayUntilItHasCaughtUp` in `internal/store/recorder`, with a file in the layout of Linux's `vmclock_abi`, since no machine with the device was at hand; `TestAHostThatTheRecordersForgetIsPutBackByAnother` in `internal/host/agent`
**Cost.** One read of the device for each listing of rosters. A machine that is saved and resumed counts as restored, so with another recorder dead, sealing then waits for that one. Each agent reads the roster once when a host of its cluster leaves. An agent that lies can invent up to 64 absent hosts, from when its own host last joined (reasoned).
**Checked.** The test fails without the witness. A witness [could invent any number of hosts](N-one-certificate-fills-the-roster.md).
With a file in place of the device, the count was raised three times under three recorders. Each started afresh every time, sealing resumed, and a window across all three replayed. The test fails if the count is not read.
