# D4: either of two hosts with one name vouches for both

State: partly fixed

**How it showed.** While one of the two agents was stopped, windows were sealed without its processes.

**Cause.** The roster and the summaries knew a host by its name alone.

**Fix.** Each host folder has a random incarnation for each boot, and each must cover its own time. A new one replaces an old one only if it has the old one's data folder or address; otherwise the old one is awaited like any silent host. One that was wrongly replaced joins again, and until then an answer from its address makes that time partial ([A1](A1-a-host-can-never-leave.md)).
A clone of a running machine keeps its incarnation, and any number that its agent chose. So an agent numbers its summaries, and two whose numbers and times disagree show a clone, or a machine that was rolled back; so do two runs of one incarnation at once. That incarnation's time is then a hole, since both copies' processes have the same ids.

**Tried.** What is left cannot be told from a restart. In one run a machine restarts. In the other its agent is cut off from every node, its services exchange nothing with a recorded process, and a copy of its disk boots (or a machine that calls from the same address, as on loopback). The recorders get the same requests in both, and the first must go on sealing. Likewise a clone that ships nothing looks like no clone. An agent that is cut off only from the recorders could say through its peers that it still runs, as a new one does ([S4](S4-host-that-never-joined.md)). That has not been tried. It needs a new signed notice that names the incarnation and is renewed every few seconds, and every agent would send it throughout an outage of the recorders. A notice from just before a real restart, dated by an unconfirmed clock, must not make the old incarnation absent for good. If either copy's agent is restarted before it ships anything, the clone is noticed only once both have run for a minute.

**Test.** `TestEachMachineOfOneNameIsAwaited`, `TestASilentMachineIsNotTakenAsReplacedByAnotherOfItsName` and `TestAClonedIncarnationIsAHoleUntilItIsReplaced` in `internal/seal`, `TestACloneOfARunningMachineIsNoticed` and `TestACloneWhoseAgentWasRestartedIsNoticed` in `internal/catalog`, `TestIncarnationsReplaceEachOtherUnlessBothRun` in `internal/roster`, `TestTwoMachinesOfOneNameAreBothOnTheRoster` in `internal/agent`, `TestACopyOfAFolderIsAnotherIncarnation` in `internal/hostdir`; open: `TestKnownIssueASilentMachineIsTakenAsReplacedByACopyOfItsDisk` in `internal/seal`

**Cost.** Sealed time: a dead machine that is replaced under its name, with a new disk and a new address, makes time partial until `hosts remove` or `remove_after`. A cloned one breaks time until every copy restarts. Format: about 12 bytes a summary, which recorders and clients of 0.2 refuse, so upgrade those before the agents; the roster grows by about 70 bytes for each boot of each host (reasoned).

**Checked.** An agent that was stopped, killed or given an empty disk was not taken for a clone. A dead machine that was replaced was awaited until `hosts remove`. A false clone [could break any earlier time](N-a-false-clone-breaks-all-time.md). No test showed that a recorder stores a clone that it finds; `TestARecorderStoresTheCloneThatItFinds` does. The old test of what is open now passes, as `TestASilentMachineIsNotTakenAsReplacedByAnotherOfItsName`, and its successor asks the same of a copied disk.
