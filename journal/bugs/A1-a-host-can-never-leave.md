# A1: a host can never leave

State: fixed

**Fix in 0.6.** A seal claims its named processes and its enrolled hosts, so a host that has left is outside the claim, and the notices that tried to bring it back are deleted ([membership.md](../membership.md)). A service there that has traffic with the fleet is an unknown peer or an unknown sender, and that time is refused. A silent one cannot be known.
**Test.** `TestAServiceOnAHostThatIsNotEnrolledIsRefusedOnceItHasTraffic` and `TestAHostThatComesBackUnsealsNothing` in `internal/seal`; `TestAHostLeavesByItselfAndItsReturnUnsealsNothing` in `test/fleet`.

## Up to 0.5

**How it showed.** After a clean stop every later window was partial. Once hosts could leave (0.2), a service that started on such a host with no agent, or ran on after a removal, was left out of sealed windows unless a recorded process read its tags.

**Cause.** The roster had fences, and no removals. Then it had removals, and only the host's agent could undo one.

**Fix.** An agent that stops with no service running says farewell, and its host leaves 15 s later. `reprise hosts remove` or `remove_after` removes a dead one. Five things keep that from hiding a service:

- The agent leaves a signed start notice in the host folder. A service sends it to a recorder before it runs any of its own code, and the host is absent from then on.
- A running agent keeps a signed standing notice there too. While the agent is dead or frozen, each recorded process dates that notice under the fleet's secret and sends it to a recorder: as it starts, and every 30 s or each epoch. An agent that is cut off sends [running notices](D4-two-hosts-with-one-name.md) through its peers. Either keeps the host from being removed for its silence, and voids a removal from over 5 s before, [unless a start notice has ended that](N-a-notice-takes-back-earlier-time.md).
- Summaries list their processes' peers, and the roster keeps each machine's addresses. A connection with a machine that is not awaited, or an untagged read from it, makes that time partial. So does a tagged read from one of its processes.
- A later promise or join from the host voids the removal, and the seals that relied on it.
- A host that was declared with `hosts add` goes only by `hosts remove`, and so is never left out.

**Tried.** What is left is a service on an undeclared host from which nothing is heard. In one run the host's agent stops and its machine is switched off. In the other the agent stops, the machine loses its link to the recorders, and a service starts that answers no recorded process. Every other node sees the same in both, and the first must be sealed. A write to its address shows nothing, since that succeeds in both.
With a working link, a machine that has restarted has an empty host folder, and so no key. Until its agent runs it is as one that never joined ([S4](S4-host-that-never-joined.md)). On loopback, or from an address that the roster lacks or has released, only tags show a host's traffic.
Some processes send no standing notice, and a removed host that runs only those is still missed if they talk to no recorded process: those built by 0.4, those whose seccomp filter forbids it or was installed after their start, and those that are not recorded, which may not read the secret that dates a notice. One of the last that can read it could be given a thread for this, which has not been tried.

**Test.** `TestAHostIsNotRemovedWhileItsServicesAreKnownToRun` in `internal/store/catalog`; `TestAStandingNoticeCountsOnlyWithAServicesDate` in `internal/store/recorder`; `TestARemovedHostWhoseServiceRunsOnIsAwaited`, `TestAServiceOnAHostThatHasLeftIsAwaited` and `TestTrafficFromARemovedHostIsNotSealed` in `test/fleet`; `TestAHostIsAwaitedAgainOnceAServiceStartsThere`, `TestAnAnswerFromAHostThatIsOffTheRosterIsPartial` and `TestARemovedHostIsNotAwaitedUnlessItRunsOn` in `internal/seal`; `TestARemovedHostIsAwaitedOnTheWordOfItsNeighbour` in `internal/host/agent`; `TestOnlyAHostsOwnStartNoticeIsTaken` and `TestANoticeAgainstARemovalLeavesAMemberAlone` in `internal/store/recorder`; `TestHostsLeaveAndAreRemoved` and `TestADeclaredHostGoesOnlyOnAnOperatorsWord` in `internal/store/catalog`; `TestASummaryListsThePeersOfItsProcesses` and `TestOnlyAnIdleHostSaysFarewell` in `internal/host/collect`; open: `TestKnownIssueAServiceOnAHostThatHasLeftIsLeftOut` in `internal/host/agent`

**Cost.** All reasoned. Sealing pauses for 15 s when a host leaves. A service on a host that has left starts one roster change later, and up to 2 s if no recorder answers. If a departed host's address passes to a machine that is not recorded, its traffic [makes time partial](N-a-departed-hosts-address.md). The roster keeps a host that has left [until its time has expired](N-roster-only-grows.md), and about 100 bytes for each boot and 20 for each further address. A summary grows by about 25 bytes for each peer, and recorders and clients of 0.2 refuse it, so upgrade those before the agents. Since 0.4, any agent with services sends S4's datagrams from its start until it joins; recorders of 0.3 ignore a notice against a removal. Since 0.5, a service makes one more `fcntl` every 30 s, and under seccomp one more trial fork at its start. While its agent is down it starts up to 0.25 s later, and opens one connection to a recorder every 30 s, which it holds for 0.5 s and never waits for. A host whose services run is no longer removed: its time stays partial until its agent is back or they end, and `hosts remove` is refused or undone.

**Checked.** `up` and `down` with the same, fewer and more hosts kept every seal, and replayed. See also [a clean return](N-clean-return-costs-sealed-time.md), [late logs](N-late-logs-leave-seals-standing.md) and [farewells](N-farewell-counted-twice-or-never.md). An agent that is stopped just as it resumes from a long pause says no farewell, since its clock is unconfirmed; its host is fenced, and removed after `remove_after`. Renamed hosts, unrecorded peers on loopback, and a wiped disk or host folder all sealed with no operator. In network namespaces, so did a restart and a clean replacement, and a machine that booted with no agent was refused. Only the time of its traffic is: the gaps between its calls are sealed. This found [a service on a replaced machine](N-service-on-a-replaced-machine.md), [a reused address](N-a-departed-hosts-address.md), [an old notice](N-an-old-start-notice.md), [a slow start](N-start-notice-holds-up-a-service.md) and [the roster's size](N-roster-only-grows.md).
With their agents killed, an idle service, one under heavy load and one whose ring had overflowed each kept its host from being removed. An attack on the standing notice found [a killed service](N-a-notice-kills-a-sandboxed-service.md), [a false seal](N-a-lost-start-notice.md) and [lost seals](N-a-notice-takes-back-earlier-time.md). After those fixes, three hosts joined, had their agents restarted under load and left, and one came back with its service first. All that time was sealed, and replayed. `TestARemovedHostWhoseServiceRunsOnIsAwaited` passed 20 runs on a busy machine.
