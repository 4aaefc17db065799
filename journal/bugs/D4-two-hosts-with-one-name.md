# D4: either of two hosts with one name vouches for both

State: partly fixed

**How it showed.** While one of the two agents was stopped, windows were sealed without its processes.

**Cause.** The roster and the summaries knew a host by its name alone.

**Fix.** Each host folder has a random incarnation for each boot, which is in the roster and in every summary. A new one replaces the others; one that still runs sees that on the board and joins again, within the newcomer's first hole of 5 s. From then on each must cover its own time. A copy of a host folder is a new incarnation, even within one boot.

**Tried.** A machine that is silent throughout those 5 s cannot be told from one that was replaced, and is not awaited until it is heard again. The seals stored meanwhile are then void. Awaiting it would make all time partial for `remove_after` whenever a machine is replaced. A clone of a running machine, memory and all, keeps its incarnation, and either still vouches for both; a number chosen by each agent, which the recorders compare, is left to try.

**Test.** `TestEachMachineOfOneNameIsAwaited` in `internal/seal`, `TestIncarnationsReplaceEachOtherUnlessBothRun` in `internal/roster`, `TestTwoMachinesOfOneNameAreBothOnTheRoster` in `internal/agent`, `TestACopyOfAFolderIsAnotherIncarnation` in `internal/hostdir`; open: `TestKnownIssueASilentMachineIsTakenAsReplacedByAnotherOfItsName` in `internal/seal`

**Cost.** Format and protocol: the roster grows by about 70 bytes for each boot of each host, and a notice lists the present hosts (reasoned).

**Checked.** A copied folder kept its incarnation, and a machine that was wrongly taken as replaced left the stored seals standing ([late logs](N-late-logs-leave-seals-standing.md)). Both are fixed.
