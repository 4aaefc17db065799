# D4: either of two hosts with one name vouches for both

State: fixed

**How it showed.** While one of the two agents was stopped, windows were sealed without its processes.

**Cause.** The roster and the summaries knew a host by its name alone.

**Fix.** Each host folder has a random incarnation for each boot, which is in the roster and in every summary. A new one replaces the others; one that still runs sees that on the board and joins again, within the newcomer's first hole of 5 s. From then on each must cover its own time. A machine that is silent throughout those 5 s cannot be told from one that was replaced, and is not awaited until it is heard again.

**Test.** `TestEachMachineOfOneNameIsAwaited` in `internal/seal`, `TestIncarnationsReplaceEachOtherUnlessBothRun` in `internal/roster`, `TestTwoMachinesOfOneNameAreBothOnTheRoster` in `internal/agent`

**Cost.** Format and protocol: the roster grows by about 70 bytes for each boot of each host, and a notice lists the present hosts (reasoned).
