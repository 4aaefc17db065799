# Under load

## The problem

A flood [was left in time](floods.md#what-it-gives), but for a level that kept half of stock's throughput. So a step to 50% still added 14 to 332 ms at p99. Those figures came from generators outside the repository; `bench step` now has its own.

## The messages level

Each row is one run of `bench step -only flat` on a 32-core Xeon virtual machine, in a minute when it was nearly idle. Stock Go served 250,000 to 270,000 requests a second, at 14.4 to 14.7 µs each.

| Change, added to those above | µs a request | % of stock | What was wrong |
|---|---|---|---|
| None | 25.5 | 53 | |
| The ring's next block is mapped outside the lock in a burst too, and only once. The agent frees up to 4 MB in a call. | 24.1 | 60 | A flood fills the usual part of the ring at once. From then on each block was mapped under the lock, for about 150 µs. |
| A turn fetches its cache lines together. Waiters look at the lock a quarter as often. | 23.5 | 62 | Each look took from the holder the line that it was writing. |
| Notes are logged every 32 events | 22.3 | 66 | They were logged once a millisecond, thousands at a time. The other threads gave up spinning, and went to sleep about 900 times a second. |
| No read of the lock's line, and no store to the table of descriptors, outside a turn | not measured apart | | |

The last measured run lasted longer, and was in a hole for 57% of it, so it flatters that change. The sleeps were found by sampling context switches; a profile of CPU time showed only spinning.

**The agent then became the limit.** A request logs 2.9 kB, and one thread coded and compressed about 100,000 a second. A quarter of that was zstd, and a sixth was growing buffers of 8 MB and collecting them.
Now each megabyte of one process's payloads is compressed beside the coding, and a large workspace is kept while a burst lasts. The flush's own thread went from 81% of the agent's CPU time to 59%.
That did not end the holes on this machine: at 134,000 a second for 4 s, on crowded cores, 31% of the time was still lost. The slower machine below had none.

What is left, as a share of the recorded service's CPU time:

| Cost | Share | What would cut it |
|---|---|---|
| Six turns, with their waits for the lock | about 12% | A body in the same turn as its head would save two, or about 4% (estimated). It needs a second way for a part to reach the log, and was not built. |
| Fresh pages of the ring | 5% | Reusing them. But a ring's positions run over 512 MB, so that needs a table of blocks and a new version of the host folder. Huge pages would need `MADV_COLLAPSE`, which can stall. |
| The path from `Syscall` to the driver; the hooks; notes; more collections | 2 to 4% each | Marking messages, as [the prototype](cheaper-calls.md#not-built) did |

The prototype's 88% had no notes, faults, bodies or fresh pages, and no agent that stored anything. Streams with tags still take full turns, and were not measured.

## Leaving sooner

The rule for a flood waited until 256 requests had been served, so that no burst of 300 would pass for one. But the evidence that is needed is that over 300 have *come*.
A connection that becomes readable after a request from outside has another, so the driver counts those, and a steep flood is left after 128. A poll that was full rules that out, since the queue may then grow with nothing new. Its gain was not measured apart.

## Offloading lost a race

At half a core of computing, one run in three left its thread after about 30 ms, and never came back. Had it offloaded at all, it would have been forgiven for 100 ms.
Offloading begins after 20 ms of computing beyond 5% of a core. The rule for late requests needs 40 ms of recent CPU time *of any kind*, and light traffic before the step had supplied 15.
Now the runtime tells the gauge that offloading is pending, and that rule waits for up to 100 ms of CPU time. `TestOffloadingGetsItsChanceBeforeAProcessLeaves` fails without it. This came after the runs below, and has no figure.

A first fix was a fixed 25 ms, which the test showed to be too short at 15% of a core. A longer one would have delayed every service whose handlers cannot be offloaded.

## An exact call

Of the 42 µs that recording added to a call of 40, the tags took 12: 7.5 to send, 2.6 to receive, and the rest in their sums. Readings of the clock took 2.7, and preemption checks about 2.5.
The hooks escaped each path again, with a preemption check for each byte, which took 3.3 for this benchmark's long path. Most paths now skip that.

**Tags through shared memory were not built.** They could save about 10 µs of 82, and only between processes of one user in one network namespace. In the production profile a host has 5 of 2,400 processes, so nearly no call would gain.
Without tags, checks and hooks a call would still take about 1.5 times stock's time, so the target of 1.4 needs more than these parts.

## What it gives

fb786034 took turns with 0.7 three times, on a 32-core AMD EPYC virtual machine with no other work. To fit the time, up to five benchmarks ran at once on cores of their own, so they shared caches and memory; stock's own tails are longer than [before](floods.md#what-it-gives).
Cells are p99 / p99.9 / the longest, in ms, for each run. A tenth of the computing requests take about 3.5 ms.

| Load | Stock | Recorded | Exact, % | 0.7 |
|---|---|---|---|---|
| 1,000 light calls a second | 1.9/6.6/15, 1.5/4.5/6.8, 1.4/4.1/7.3 | 2.9/6.7/8.8, 2.4/5.1/7.3, 3.2/6.8/11 | 100 | |
| with a heap of 256 MB | 1.1/3.8/8.1, 1.5/4.2/7.6, 1.2/4.8/12 | 2.9/5.9/8.4, 2.7/5.7/8.5, 2.8/5.6/7.5 | 100 | |
| Step to 30% | 8.4/12/13, 1.8/5.2/6.6, 4.3/11/12 | 12/23/29, 20/28/29, 8.1/14/15 | 0, 2, 1 | |
| Step to 50% | 6.9/13/17, 2.8/18/22, 1.8/3.7/6.2 | 68/76/85, 13/20/23, 22/33/42 | 1, 0, 0 | 805/852/932, 879/908/954, 1,112/1,173/1,213 |
| Step to 80% | 20/28/33, 12/16/20, 5.7/11/23 | 615/622/625, 519/524/529, 342/346/355 | 0 | |
| Computing, 600 a second | 3.7/5.4/6.7, 4.2/6.2/6.4, 3.7/9.6/11 | 6.7/12/12, 7.4/10/10, 5.8/16/16 | 100 | |
| 1,500 | 4.4/7.1/12, 5.7/14/24, 4.1/7.7/8.6 | 6.1/19/27, 7.9/12/17, 7.3/13/17 | 1, 100, 100 | 6.7/13/22, 6.0/14/22, 18/89/101; exact 1, 1, 11 |
| 6,000 | 9.1/18/24, 6.7/13/25, 8.7/41/64 | 87/159/235, 114/231/294, 140/227/318 | 3, 4, 4 | |
| 8,000 connections in 3 s | 36/45/50, 34/48/51, 39/48/51 | 42/44/45, 37/42/44, 29/36/38 | 100 | 36/49/52, 24/29/30, 44/50/51 |

| The production profile, median/p99/p99.9/longest | Stock | Recorded | Stock again | Exact, % |
|---|---|---|---|---|
| Ten cores | 6.1/431/441/570 | 6.8/432/442/571 | 5.2/429/437/570 | 99.6 |
| | 7.6/432/442/570 | 10.6/437/449/573 | 7.6/432/447/572 | 100 |
| | 7.0/432/443/571 | 7.6/433/445/571 | 5.8/431/441/570 | 100 |
| Three cores | 8.8/433/475/573 | 15.2/440/614/741 | 9.1/434/485/581 | 100 |
| | 9.0/432/474/573 | 14.5/443/542/595 | 12.4/433/502/571 | 100 |
| | 9.2/433/486/571 | 10.5/437/547/573 | 8.8/433/496/569 | 100 |

That is 30 processes at `-compute 0.25`, for one epoch of 20 s. No request went unanswered. Its p99 is mostly the links between regions, so it hides more than the earlier comparison of each request with itself did.
Three cores are more for each process than [the 15 for 240](production-profile.md#with-too-few-cores) on which recording once collapsed, though nine recorders weigh more on so few.

| | Runs | 0.7 |
|---|---|---|
| Flat out, % of stock's 133,000 to 141,000 a second | 52, 57, 62 | 28, 29, 28 |
| An exact call, over stock on one thread | 1.97, 2.22, 2.23 | 2.56, 2.56, 2.54 |
| All CPU, over OpenTelemetry | 0.60, 0.65, 0.61 | |

- **Nearly every target is missed.** The step to 50% is close to what the level can carry, so its queue drains slowly; the step to 80% is beyond it.
- **At two cores of computing, offloading cannot keep up,** and the process leaves only after about 110 ms. The first stretch forgives late requests for 100 ms, the queue then passes for a burst, and the flood rule needs its 128 to 256 slow requests; which of those ends the wait was not traced.
  Each write of a pointer during marking comes back to the serial thread, which is the likely reason that it cannot keep up. A queue that grows *while goroutines are offloaded* is the sign to try next.
- **The burst of 8,000 connections was not reproduced,** in 0.7 either. The median of 234 ms was of Larkspur's gateway, which calls other services for each request. So nothing was changed for it.
- **The heap of 1 GB has no figure from that machine.** Each run was cut off by its time limit during the replay that follows it, which lost its latencies.
  One run of 20 s on a crowded machine gave 7.1/13/23 in stock Go and 11/19/27 recorded, and its window replayed.
