# A1: a host can never leave

State: partly fixed

**How it showed.** After a clean stop every later window was partial. Once hosts could leave (0.2), a service that started on such a host with no agent, or ran on after a removal, was left out of sealed windows unless a recorded process read its tags.

**Cause.** The roster had fences, and no removals. Then it had removals, and only the host's agent could undo one.

**Fix.** An agent that stops with no service running says farewell, and its host leaves 15 s later. `reprise hosts remove` or `remove_after` removes a dead one. Four things keep that from hiding a service:

- The agent leaves a signed start notice in the host folder. A service sends it to a recorder before it runs any of its own code, and the host is absent from then on.
- Summaries list their processes' peers, and the roster keeps each machine's addresses. A connection with a machine that is not awaited, or an untagged read from it, makes that time partial. So does a tagged read from one of its processes.
- A later promise or join from the host voids the removal, and the seals that relied on it.
- A host that was declared with `hosts add` goes only by `hosts remove`, and so is never left out.

**Tried.** What is left is a service on an undeclared host from which nothing is heard. In one run the host's agent stops and its machine is switched off. In the other the agent stops, the machine loses its link to the recorders, and a service starts that answers no recorded process. Every other node sees the same in both, and the first must be sealed. A write to its address shows nothing, since that succeeds in both.
Two cases with a working link are left too. After a restart the host folder is empty, so the machine is as one that never joined ([S4](S4-host-that-never-joined.md)). And a host that was removed for its silence has no notice, since its agent never stopped cleanly; one that is always there would cost every start a call while the agent is down. That is a cost and not an impossibility, and is what to try next. On loopback, or from an address that the roster lacks or has released, only tags show a host's traffic. Since 0.4, a restarted machine is shown in the two ways that S4 describes if it talks to a recorded process: by its agent, through its peers, or with no agent by its claims. An agent that starts with no farewell behind it cannot know whether it was removed, so until it joins its notice counts only against a removal. That was tried between two agents of one machine, and not between machines. An agent that had joined, and is cut off and removed while it runs, sends none ([D4](D4-two-hosts-with-one-name.md)).

**Test.** `TestAServiceOnAHostThatHasLeftIsAwaited` and `TestTrafficFromARemovedHostIsNotSealed` in `test/fleet`; `TestAHostIsAwaitedAgainOnceAServiceStartsThere`, `TestAnAnswerFromAHostThatIsOffTheRosterIsPartial` and `TestARemovedHostIsNotAwaitedUnlessItRunsOn` in `internal/seal`; `TestARemovedHostIsAwaitedOnTheWordOfItsNeighbour` in `internal/agent`; `TestOnlyAHostsOwnStartNoticeIsTaken` and `TestANoticeAgainstARemovalLeavesAMemberAlone` in `internal/recorder`; `TestHostsLeaveAndAreRemoved` and `TestADeclaredHostGoesOnlyOnAnOperatorsWord` in `internal/catalog`; `TestASummaryListsThePeersOfItsProcesses` and `TestOnlyAnIdleHostSaysFarewell` in `internal/collect`; open: `TestKnownIssueAServiceOnAHostThatHasLeftIsLeftOut` in `internal/agent`

**Cost.** All reasoned. Sealing pauses for 15 s when a host leaves. A service on a host that has left starts one roster change later, and up to 2 s if no recorder answers. If a departed host's address passes to a machine that is not recorded, its traffic [makes time partial](N-a-departed-hosts-address.md). The roster keeps a host that has left [until its time has expired](N-roster-only-grows.md), and about 100 bytes for each boot and 20 for each further address. A summary grows by about 25 bytes for each peer, and recorders and clients of 0.2 refuse it, so upgrade those before the agents. Since 0.4, any agent with services sends S4's datagrams from its start until it joins; recorders of 0.3 ignore a notice against a removal.

**Checked.** `up` and `down` with the same, fewer and more hosts kept every seal, and replayed. See also [a clean return](N-clean-return-costs-sealed-time.md), [late logs](N-late-logs-leave-seals-standing.md) and [farewells](N-farewell-counted-twice-or-never.md). An agent that is stopped just as it resumes from a long pause says no farewell, since its clock is unconfirmed; its host is fenced, and removed after `remove_after`. Renamed hosts, unrecorded peers on loopback, and a wiped disk or host folder all sealed with no operator. In network namespaces, so did a restart and a clean replacement, and a machine that booted with no agent was refused. Only the time of its traffic is: the gaps between its calls are sealed. This found [a service on a replaced machine](N-service-on-a-replaced-machine.md), [a reused address](N-a-departed-hosts-address.md), [an old notice](N-an-old-start-notice.md), [a slow start](N-start-notice-holds-up-a-service.md) and [the roster's size](N-roster-only-grows.md).
