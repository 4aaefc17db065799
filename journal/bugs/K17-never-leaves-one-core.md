# K17: a process never leaves its one core

State: partly fixed

**Since 0.6** taking all cores costs no hole, and the rules are those of [the messages level](../messages-level.md). `TestAProcessLeavesItsThreadWhenItsOwnWorkQueues` in `internal/shim/overload` has the rare late replies that never got more cores.
`TestKnownIssueShortRequestsQueueBeforeTheSwitch` there shows what is left: a queue of short requests waits for `outgrow_after`. The rest of this page is about 0.5 and earlier, whose tests of the gauge went with it.

**Since 0.8** [a flood from outside](../floods.md) is left after [128 to 256 requests](../under-load.md#leaving-sooner). One from recorded callers, or from fewer than 80, still waits.

**A gRPC flood waited for `outgrow_after` too.** In a trace, its run queue peaked at 229 within 60 ms and then stood at about 22, with the backlog in its connections. `TestAFloodIsLeftWithinMilliseconds` has that trace.

| The flood rule | Added at p99 by a step to half of capacity, ms | Verdict |
|---|---|---|
| Two periods with a queue of 80 | 233, 265 | [Deleted](N-backlog-taken-for-overload.md), since a storm lost its seal |
| That, or such a queue still growing 31 ms after the last idle moment, with the thread busy at 100 ms (23045769) | 47, 51, 336 | Not proved harmless to the burst after a heal |
| Such a queue alone (53bef9fa) | 21, 31 | Three fleet tests lost their seals, to the burst after a healed link or a pause |

For its first tens of milliseconds a flood is just like such a burst. Input whose tag is over 500 ms old now counts as the backlog of a partition.

**How it showed.** Traffic queued without limit for a process that had called `LockOSThread` or `mmap`, had under eight callers or a fixed pool of workers, or got under 85% of a core. Handlers of 5 and 25 ms that used 0.45 of a core had a p99 of 163 ms, against 10.
**Cause.** The first two kept the process on one thread for good. The others each lacked one of the three signs that `shim/strain` wanted, none of which measured how long a request waits.
**Fix.** Three callers are enough. A goroutine that wakes another or writes to a socket is not taken for background work. A queue of eight that lasts ten times `outgrow_after`, and never empties, is enough without the full core.
`mmap` and `LockOSThread` no longer keep the process on one thread, since their own fixes.
The runtime also counts replies that waited for over 2 ms behind goroutines that compute (`guest/runtime/reprise_late.go`). It counts slices of computing, not the clock, so a crowded host, a collection or a backlog of short requests adds nothing.
If one reply in a hundred is late in most quarters of a second, for `outgrow_after`, and it uses 40% of a core, the process takes all cores. It returns once its load has halved, or is under 30%. That covers two callers, pools with long jobs, and computing handlers below a full core.
A process with a full core leaves after a quarter of `outgrow_after`, and at least 0.75 s, if its queue has grown in every quarter of a second and has come to that much input.
A rise in the number of goroutines, beyond what new connections account for, counts as that queue. The puts that etcd failed were blocked behind its one applier, where the gauge did not see them, until etcd refused more with "too many requests".
Rare late replies are enough on 40% of a core, if they are one in a hundred over ten times `outgrow_after`.
On all cores, the process no longer does what only a replay needs: it draws from Go's own random generator, collects large objects in parallel, makes syncs and output on its own threads, and updates the copy of a mapped file through `/proc/self/mem`.
Each change of that copy's protection had interrupted every core. In a profile, the generator was half of the 35% more CPU time that the desk's handler took, and ticks in loops were most of the rest.
**Tried.** What is left is over 2 ms all the same:
- The one to four seconds before the process leaves its core. Of two handlers that overlap on one core one must wait, whatever the order of service, so only leaving at the first late reply would keep the promise. That makes a hole of every burst, for the whole fleet, and was rejected.
- Late replies at under 40% of a core, and short handlers that fill under 85%. Leaving for the first was built, and undone ([N-light-load-makes-a-hole](N-light-load-makes-a-hole.md)).
- On all cores, ticks still slow a tight loop by about 15%, and socket calls take turns under one lock. What adds etcd's remaining 12 to 17 ms was not shown. Next: time the waits for that lock, which each of bbolt's page writes takes twice, and keep the real mapping while the process has all cores.

Keeping a worker that wakes others in the front lane was built, and showed no gain for etcd, so it was dropped.
**Test.** `TestVerdicts`, `TestLateReplies`, `TestRequestsThatPileUpBehindAWorkerGetAllCoresSooner`, `TestRareLateRepliesOnABusyCore` and `TestAQueueThatKeepsGrowingGetsAllCoresSooner` in `internal/shim/overload`; `TestAFixedPoolOutgrowsItsCore`, `TestTwoCallersWhoseHandlersComputeGetTwoCores` and `TestBackgroundWorkThatWaitsForItselfStaysRecorded` in `test/conformance`.
`TestKnownIssueRareLateRepliesNeverGetMoreCores` in `internal/shim/overload` shows what is left. `TestOnAllCoresSyncsAndOutputAreLeftToTheAsker` is in `internal/shim/live`. `TestOnAllCoresTheRuntimeDropsWhatOnlyAReplayNeeds` in `test/conformance` has the generator, the collector and `/proc/self/mem`.
**Cost.** More holes. A service whose computing handlers often overlap is now in a hole for as long as that load lasts, unless `outgrow_after` is `0s`. An overload of 1 s can now make a hole. So can one that fills its core with three callers, or whose traffic has queued for 30 s on a crowded host.
So can a second in which a process with a full core keeps starting goroutines faster than they end, and long handlers that overlap every few seconds.
**Checked.** New connections were taken for a queue ([N-connections-taken-for-a-queue](N-connections-taken-for-a-queue.md)), which is now fixed. A starved process cannot meet the rules for goroutines or for rare late replies, which need 85% and 40% of a core.
Three processes that took all cores and gave them back every 50 ms drew 7,200 random numbers, none twice. `TestOutgrowingAndRecordingAgain` passes with Go 1.27 too.
The large fleet's test failed in the same way on a starved machine before those rules existed ([N-outgrows-without-cause](N-outgrows-without-cause.md)), and passed with them at a load average of 150.
**Checked.** The starved trigger fired for a process that kept up ([N-outgrows-without-cause](N-outgrows-without-cause.md)), which is now fixed. `TestAMomentWithoutTheCoreDoesNotCount` had lost half its horizon, and now also runs for 600 s with a short queue.
**Checked.** `TestAMomentWithoutTheCoreDoesNotCount` had to change, since a long queue now rightly spreads after 30 s. It is as strict: with either queue it fails if each period is judged alone, and if the CPU time is ignored.
**Checked.** An HTTP server with 400 calls a second of about 6 ms left its core after 0.8 and 1.1 s, against 3.8 s without the rule for growing queues. The machine was busy.
**Checked.** Services at a tenth of a core fell into holes for their late replies ([N-light-load-makes-a-hole](N-light-load-makes-a-hole.md)), which is now fixed.
`TestTwoCallersWhoseHandlersComputeGetTwoCores` is as strict as the test that it replaced: its program never ends under 0.2, and `TestLateReplies` has the same case with made-up times. The table is from before the rule for growing queues.
**Checked.** `go run ./bench computing -runs 1 -phase 6s`, three times on a quiet 32-core AMD EPYC virtual machine, at the commit that added that benchmark, before it was rebased (26b5c8e). **It misses the promise in every run.**
The desk gets 100 or 400 calls a second, each of nominally 5 ms. Three members of etcd get half of what the stock build took from 64 callers: 7,030, 6,659 and 5,492 puts a second. 0.2 was not measured with this benchmark.

| Load | Stock p99, ms | Added at p99, ms | Failed, beyond stock | Time in no hole |
|---|---|---|---|---|
| Half a core, the first 6 s | 12.7, 12.8, 11.1 | 96, 300, 85 | 0 | 47 to 53% |
| the next 6 s | 11.9, 12.8, 11.9 | 5.8, 2.4, 2.6 | 0 | none |
| Two cores, the first 6 s | 16, 14, 15.6 | 3,434, 3,441, 3,585 | 0 | 52 to 53% |
| the next 6 s | 14.4, 15.2, 13.7 | 5.6, 4.0, 6.0 | 0 | none |
| etcd, the first 6 s | 8.6, 7.4, 7.6 | 60, 183, 1,256 | 0, 0, **1,453** | 67 to 69% |
| the next 6 s | 9.2, 8.5, 8.5 | 18.5, 18.5, 13 | 0 | none |

**Checked.** `bench computing -runs 1 -phase 5s`, with `-puts` for etcd, by turns with 0.3.0 on the same kind of machine. Every run of this code is listed. **All miss the promise as the load begins.**

| Load | Added at p99, ms: 0.3.0 | now | Failed, beyond stock: 0.3.0 | now | Time in no hole, now |
|---|---|---|---|---|---|
| Half a core, the first 5 s | 94 | 172 | 0 | 0 | 68% |
| the next 5 s | 2.6 | 1.2 | 0 | 0 | none |
| Two cores, the first 5 s | 1,091 | 1,005 | 0 | 0 | 18% |
| the next 5 s | 5.1 | 3.0 | 0 | 0 | none |
| etcd at 6,500 puts a second, the first 5 s | 1,357, 1,366, 1,193 | 338, 289, 238 | 955, 212, 1,349 | 0, 0, 0 | 44 to 76% |
| the next 5 s | 21, 20, 18 | 14, 17, 12 | 0 | 0 | none |
| etcd at 10,000, the first 5 s | 2,558 | 810 | 7,711 | **123** | 44% |
| the next 5 s | 59 | 23 | 0 | 0 | none |

In an earlier turn, without the change for mapped files, etcd at 6,000 to 7,000 had 107 to 667 ms added and then 18 to 24, where 0.3.0 had 127 to 743 and 18 to 19.
