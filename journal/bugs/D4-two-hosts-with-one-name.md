# D4: either of two hosts with one name vouches for both

State: fixed

**Fix in 0.6.** A name or an address replaces nothing. A machine ends its earlier boot only by naming it, from its own data folder, and only if its hardware id is the same and that boot's agent does not run on its kernel ([membership.md](../membership.md)).
A copy of a disk on a machine whose hardware id cannot be read, beside an original that is silent to everyone, gives the same bytes as a restart. The original's traffic is then that of an unknown peer, and is refused.
**Test.** `TestASilentMachineIsNotReplacedByACopyOfItsDisk` and `TestAMachineThatRestartsEndsItsEarlierIncarnation` in `internal/host/agent`; `TestAnIncarnationEndsOnlyIfASuccessorNamesIt` in `internal/store/roster`; `TestASilentMachineIsNotTakenAsReplacedByAnotherOfItsName` in `internal/seal`.

## Up to 0.5

**How it showed.** While one of the two agents was stopped, windows were sealed without its processes.

**Cause.** The roster and the summaries knew a host by its name alone.

**Fix.** Each host folder has a random incarnation for each boot, and each must cover its own time. A new one replaces an old one only if it has the old one's data folder or address; otherwise the old one is awaited like any silent host. One that was wrongly replaced joins again, and until then an answer from its address makes that time partial ([A1](A1-a-host-can-never-leave.md)).
An agent that has services, and whose reports no recorder has taken for 4 s, signs a running notice every 2 s, with its incarnation and the time. Other agents pass it on, as in [S4](S4-host-that-never-joined.md). If the agent is down, its services send a notice themselves ([A1](A1-a-host-can-never-leave.md)). One that is dated over 5 s after the replacement undoes it: the machine is absent from its last promise, and the seals since are void. So a notice from just before a real restart changes nothing, nor does a copy of an old one.
A clone of a running machine keeps its incarnation, and any number that its agent chose. So an agent numbers its summaries, and two whose numbers and times disagree show a clone, or a machine that was rolled back; so do two runs of one incarnation at once. That incarnation's time is then a hole, since both copies' processes have the same ids.

**Tried.** What is left cannot be told from a restart. In one run a machine restarts. In the other its agent and its services are cut off from every recorder and every agent, its services exchange nothing with a recorded process, and a copy of its disk boots (or a machine that calls from the same address, as on loopback). Every node gets the same in both, and the first must go on sealing. Likewise a clone that ships nothing looks like no clone. Nothing is left to try for those. Time can also be shown as sealed for the few seconds until a notice counts, and is then taken back; to wait for one would hold up every restart, and still miss a slower one. If either copy's agent is restarted before it ships anything, the clone is noticed only once both have run for a minute.

**Test.** `TestAReplacedMachineThatReachesOnlyItsPeersIsAwaited` in `test/fleet`, `TestANoticeUndoesOnlyAnEndThatItOutlasts` in `internal/store/roster`, `TestAReplacedMachineThatSaysItRunsIsAwaited`, `TestEachMachineOfOneNameIsAwaited`, `TestASilentMachineIsNotTakenAsReplacedByAnotherOfItsName` and `TestAClonedIncarnationIsAHoleUntilItIsReplaced` in `internal/seal`, `TestACloneOfARunningMachineIsNoticed` and `TestACloneWhoseAgentWasRestartedIsNoticed` in `internal/store/catalog`, `TestIncarnationsReplaceEachOtherUnlessBothRun` in `internal/store/roster`, `TestTwoMachinesOfOneNameAreBothOnTheRoster` in `internal/host/agent`, `TestACopyOfAFolderIsAnotherIncarnation` in `internal/host/hostdir`; open: `TestKnownIssueASilentMachineIsTakenAsReplacedByACopyOfItsDisk` in `internal/seal`

**Cost.** Sealed time: a dead machine that is replaced under its name, with a new disk and a new address, makes time partial until `hosts remove` or `remove_after`. A cloned one breaks time until every copy restarts. Format: about 12 bytes a summary, which recorders and clients of 0.2 refuse, so upgrade those before the agents; the roster grows by about 70 bytes for each boot of each host (reasoned). Since 0.5, while the recorders are away each agent with services sends up to nine datagrams every 2 s, and a recorder that hears of one makes a roster change. A machine that has said it runs is awaited until `remove_after` after its last notice, or `hosts remove`. So is one that really restarted, if its clock was more than 5 s ahead and a notice was held up. Recorders of 0.4 refuse these notices (reasoned).

**Checked.** An agent that was stopped, killed or given an empty disk was not taken for a clone. A dead machine that was replaced was awaited until `hosts remove`. A false clone [could break any earlier time](N-a-false-clone-breaks-all-time.md). No test showed that a recorder stores a clone that it finds; `TestARecorderStoresTheCloneThatItFinds` does. The old test of what is open now passes, as `TestASilentMachineIsNotTakenAsReplacedByAnotherOfItsName`, and its successor asks the same of a copied disk.
The tests of notices in `internal/store/roster` and `internal/store/catalog` fail without their fixes. A notice from a replaced machine [took back too much](N-a-notice-takes-back-earlier-time.md). The fleet test passed 20 runs on a busy machine.
