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

The soak's `TestOutgrowingACore` was tried once, at a load average of 100 to 1,000 on 32 cores. Its service stayed on one core, as it now must there, so the test failed; it needs free cores.

Run 11's failure was not reproduced, and its thread's share of a core is not known. If that was over 35% for 10 s with cores to spare, it would leave again.

## What it gives

0.7 and c160bf35 took turns three times, on a quiet 32-core AMD EPYC virtual machine. An HTTP service on four cores echoed 512 bytes. Two generators in C, outside the repository, sent Poisson arrivals on 256 connections:
500 a second for 3.5 s, and then a share of what stock Go had just served flat out (104,000 to 153,000 a second). Latency counts from when each request was due. Cells are p99 / p99.9 / the longest, in ms, in the first second.

| Step to | Stock, beside the new build | 0.7 | Now |
|---|---|---|---|
| 5,000 a second | 0.3/0.4/1, 0.3/0.5/1, 0.3/1.4/2 | 0.3/0.4/1, 3.1/6.0/12, 0.3/0.4/1 | 0.4/0.6/1, 0.3/0.7/1, 0.3/0.6/1 |
| 30% | 0.7/2.4/4, 0.9/2.2/7, 1.2/3.9/5 | 457/579/724, 445/537/713, 486/764/1,015 | 7.4/13/16, 7.2/22/25, 5.8/15/24 |
| 50% | 2.4/7.4/13, 2.0/5.6/9, 2.2/5.3/8 | 994/1,097/1,199, 1,045/1,180/1,242, 970/1,004/1,037 | 16/25/28, **334/340/349, 48/51/57** |
| 80% | 3.0/7.3/10, 17/27/46, 11/17/27 | 2,391/2,486/2,569, 2,430/2,484/2,635, 2,409/2,468/2,598 | **557/567/574, 789/799/805, 759/768/774** |

At 5,000 a second both builds stayed exact. In each other run the new one was exact for 1 or 2% of that second, and 0.7 for 51 or 52%. None had a hole.
**The rule fires in time, and the level that it leads to is too slow.** That [keeps half of stock's throughput](cheaper-calls.md#what-it-gives), so the queue never drains at 50% or more. The row for 30% is the rule's own gain.

With a tenth of the requests computing for about 4 ms, over 3 s. Cells are the p99 added, in ms, and then the percentage of time that was exact.

| Requests a second | 0.7 | Now | 0.7 with offload | Now with offload |
|---|---|---|---|---|
| 600 | 0.7, 0.9, 0.1; 20 to 23 | 3.0, 0.6, 0.1; 16 to 23 | 4.7, 2.5, 2.7; 100 | 3.8, 2.6, 2.3; 100 |
| 1,500 | 0.7, -0.1, -0.2; 2 | 3.4, 3.0, 0.7; 2 | 3.5, 4.2, 2.9; 100, 66, 100 | 5.3, 3.8, 2.6; 87, 100, 72 |
| 6,000 | 467, 470, 540; 17 | 113, 150, 38; 5 to 6 | 381, 434, 335; 17 | 30, 103, 90; 4 to 6 |

At 6,000 the rule for late requests takes the queue for a burst, and the flood rule needs 256 slow requests. Offload is still off by default: the tests of reruns were not run with it on.

## Headroom

Each process keeps its thread's CPU time in its ring, and the agent exports the unused share as `process_headroom`. The alert is at 0.4, since the rule for a slow queue begins at 60% of a core.

**Tests.** `TestAFloodIsLeftWithinMilliseconds`, `TestAFloodNeedsEverySign`, `TestABurstIsNoFlood` (500 seeded bursts) and `TestAQueueThatTheHostCausesIsNotLeftFor` in `internal/shim/overload`.
