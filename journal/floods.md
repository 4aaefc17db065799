# Leaving one thread for a flood, and never for the host's fault

## The problem

When load stepped to half of a service's capacity on four cores, p99 in the next second was about 800 ms, against 5 in stock Go. The process waited for `outgrow_after`, 500 ms, before it took its cores.
[Three earlier rules](bugs/K17-never-leaves-one-core.md) that left sooner were deleted, since each took the backlog of a pause or a healed link for a flood. That cost the exact record of just the time that an engineer would ask about.

The opposite mistake was seen too. With a third of its cores' time stolen by the hypervisor, a light service's queue never emptied, and it took all cores ([test-queue.md](test-queue.md), run 11).

## The options

| Rule | Outcome |
|---|---|
| 1 ms of queueing | A prototype was exact for 32 to 100% of the time at 5,000 light calls a second, for no gain. On crowded cores it raised services' CPU by half. |
| 4 ms of queueing | It stayed exact there, and p99 after the step was 6 ms. But closing 256 connections at once tripped it, as any backlog would. |
| Pass on "I am draining a backlog" with tags | It does not cross a proxy, and a lost message would cost exact time. |
| Count a recorded caller whose tag has no epoch | So has one that is writing the checkpoint which its pause put off. |
| **Count requests from outside, and watch whether the queue shrinks** | Chosen. |

Until a burst ends, nothing tells it from a flood. So the rule is stated in requests, and not in time: no burst of 300 or fewer triggers it, nor one of any size that arrives at once. `overload/flood.go` lists the signs.
The backlogs that defeated the earlier rules came from recorded callers, which had been paused or cut off two hops away. Those requests now never count.

**What that leaves.** A service that only recorded callers flood still waits 500 ms. So does one with fewer than 80 callers. The next step is for a process that has left for a flood to tell its peers so, and for its requests to count from then on.

## Knowing that cores are free

A process sees only its own thread. So its agent reads `/proc/stat` once a second, and writes each core's idle, nice and stolen time in the host's page. The process sums those over its own affinity, which may differ from the agent's.
Figures that are over 3 s old are unknown, and then the quick rule is off. So it is under `reprise record`, which has no agent.

| Rule | What it now needs |
|---|---|
| A flood | 1.5 cores idle, and little stolen |
| Late requests; a slow queue | Under a quarter of the busy time stolen. A kernel with no steal accounting counts that as the thread's CPU time, so the thread's own share cannot show it. |
| No progress | Half a core idle or at a low priority, and 35% of a core for the thread. With less, the load may be so light that the process would return at once. |
| A full core | As before |

A first design had every rule need idle cores. But batch work in a cgroup of low weight fills the cores and yields them at once, and `/proc/stat` calls that user time. A service there would never have left.

Run 11's failure was not reproduced, and its thread's share of a core is not known. If that was over 35% for 10 s with cores to spare, it would leave again.

## Headroom

Each process keeps its thread's CPU time in its ring, and the agent exports the unused share as `process_headroom`. The alert is at 0.4, since the rule for a slow queue begins at 60% of a core.

**Tests.** `TestAFloodIsLeftWithinMilliseconds`, `TestAFloodNeedsEverySign`, `TestABurstIsNoFlood` (500 seeded bursts) and `TestAQueueThatTheHostCausesIsNotLeftFor` in `internal/shim/overload`.
