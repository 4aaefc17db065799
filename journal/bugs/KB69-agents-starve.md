# KB69: agents that yield fall minutes behind on a busy host

State: partly fixed

**Found by** the runs at full size.

**How it showed.** On machines with no idle time, agents were up to six minutes behind, and the seal with them, until their priority was raised by hand. Two processes had holes of 69 and 165 s, whose causes the benchmark did not keep.

**Cause.** At nice 10, an agent has a tenth of what one busy thread gets, however much it has to do.

**Fix.** An agent that is 2 s behind, and waits for a core, takes back five nice values, and at 5 s all ten. It does the same with its cgroup's weight, where it is alone there and may write that, as the systemd unit allows. One that could never take a nice value back gives up only five. The benchmark lists missing time by cause. [yielding.md](../yielding.md#a-floor-for-agents) has the figures.

**Test.** `TestTheFloorRisesWithTheBacklog`, `TestAStarvedAgentRegainsItsWeight` and `TestOnlyACgroupOfItsOwnIsWeighted` in `internal/threads`.

**Cost.** While it catches up, an agent takes as much of a core as a service's thread. The added latency was not measured.

**Left.** On Kubernetes a pod's weight is its CPU request, which the agent cannot change (`TestKnownIssueAnAgentInAPodRegainsNoWeight`). The cause of the two holes is not proved, and the run at full size was not repeated. The unit's lines were not run on a machine whose cgroups have `cpu.weight`.
