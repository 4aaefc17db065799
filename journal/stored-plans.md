# Opening a window, and storing each epoch's plan

## The problem

Twenty minutes of the production profile at full size are about 48,000 segments, 1.2 GB of summaries and 155 GB of chunks (estimated from [the full-size run](full-size.md)). Nobody had ever pulled them.
Even to say whether they are sealed, a client read and judged every summary. The aim is to open them in 3 s and 20 MB, and for every command then to give a pulled window's answer.

## What an opened window holds

| Option | Verdict |
|---|---|
| A [lazy window](lazy-windows.md) with no segments, and the whole plan | Rejected unbuilt. The plan has a table for each segment: 1.05 MB for 5 minutes of 30 processes (measured), so 340 MB at full size, and more with its wider fan-out. It also lacks the second and third plans by which a pull settles its start, so its answers would have differed there. |
| An exact list of the segments, with tables fetched by host | Cannot be had from summaries. Which events are in a window depends on the corrected stamps at both ends, and so on the logs. |
| **The request, and its verdict** | Chosen. Whatever is fetched later goes through the code that pulls, with the same request. So the answers are equal by construction. |

Two things guard it. Each process is listed as a gap, so a reader that forgot to fetch sees a partial window and not an idle fleet. And a later plan must have all that `open` reported (`Manifest.Fulfils`), or else a cluster that was down for a moment would have left a poorer window in the cache for good.

A command that needs only some segments first gets the window's plan **already ordered and cut**. Its extensions are not ordered again, so `state` on one segment has the whole window's stamps.

## What is stored

A recorder judges and plans each epoch once, about 20 s after it ends. It stores a signed **head** and an **overview** in every group, and the plan in its own.
The head has the verdict, and is all that `windows` reads. The overview has the processes and their gaps, for `open`.

| Option | Verdict |
|---|---|
| Coalesce each host's summaries of an epoch, and judge those with the same code | Rejected unbuilt, with regret: nothing could have gone out of date. But a merged run blurs when a knock-on hole begins, and thinned exchanges move the watermarks, so the verdict would differ from a pull's. |
| The seals alone | They were stored already. But at full size a host is lost in every window, so nearly every span is partial, and a seal says nothing of that. |
| A plan without tables, which are loaded by host on demand | Designed, and dropped. Several readers of a plan look through every segment's `Heard`, and would have found nothing, silently. |
| **A head with the verdict, and the whole plan beside it** | Chosen. `open` reads heads. A history of one epoch reads one plan, which is byte for byte what the summaries give. |

A head has each obstacle's time and not only the epoch's state. So heads can be clipped to any span and joined, and time with no head is judged from summaries and joined likewise.

Recorders have no key to encrypt with, so a plan is stored in labels, as summaries are. It says nothing that they do not.

### When a head is out of date

Sealed time stays sealed, but partial time can improve: a fenced host returns, an upload arrives, an operator removes a host or names a peer. A head has a hash of what the manifests said of its time.
It is used only while that hash is the same, the stored seals agree with it, and every group lists it. One that a running host could still change is not stored, unless that takes an upload: the manifests [show those](bugs/SH4-time-without-a-plan.md).

## The first design at full size

In [the run of 2,400 processes](where-the-time-goes.md), `open` read summaries all three times: 0.6 to 1.3 GB for 4 minutes. Which of these was to blame is not known, since that data is gone. Each is enough.

| The first design | Now |
|---|---|
| One recorder planned, and rested as long as it had worked. An epoch took it about a minute. | All recorders take an epoch each in turn. Two more stand by for each, one and two epochs later. |
| The hash had every removal, so any host's leaving outdated every head with a gap | Each host's history is dated back to the epoch, unless that host is behind it |
| An epoch with any wait had no plan, and a lost host's readers wait for it until it is removed | A wait for a host that is not running is stored like any other obstacle |
| A head was not used for time that was *in doubt*. That is any sealed time whose note one of the 12 groups had once failed to store in 4 s. | A head that every group has vouches as well as that note |
| A plan was discarded if any of its 350 listings had been answered by one recorder only | It is kept if every stored promise is there all the same |
| A refusal, `windows` and `status` read summaries | A head has each obstacle with its reason, and the verdict's own code makes spans of those. A small fleet still reads them. |
| Time with no head was judged on the client | On workers, a page to a task, once it has over 5,000 summaries |

**The recorders' load was mostly this, too.** Their machines had seemed half busy with nothing to do. But recorders run niced, and the samples tell that time apart.
A recorder of another group took 0.2 of a core under load, and 0.1 after it. Beside that, 1 to 2 cores of each machine went to the benchmark's forwarders and the kernel.
Only machines with a main recorder had more: 1 to 1.7 cores, for minutes at a time, and up to 10 GB. Those recorders plan, seal the present and [check for uploads](payload-cache.md#what-the-checks-cost-at-full-size), and each planner that saw no head come joined in. So no profile of a plain recorder was taken.

**The 55 s that stayed `open`** are still not explained. `windows` shows complete time so until a recorder has judged it too, and stored the seal. Two ways for that to fail were found.
The sealer passes over time that is open at its turn, as it is while an agent is late, and a busy recorder may need longer to judge it than the client waits. And [a recorder's pages could give another verdict](bugs/N-pull-stops-reading-before-the-seal-did.md) than the client's.
The second is fixed. For the first, each epoch's planner now stores its seals even when it cannot store its plan.

## What it costs at full size

`BenchmarkFullSize` in `internal/store/catalog` invents 21 minutes of 480 hosts and 2,400 processes: 614,000 summaries of 2.7 kB, on 12 real recorders, one to a group. A host is lost at minute 17, and later removed.
The recorders are in the benchmark's process, so each figure counts both ends, and no long link. Each is the mean of three, with 4 threads on a crowded machine.

| | Wait, s | CPU, s | Bytes, MB |
|---|---|---|---|
| `open --partial` of 20 minutes, with the host lost | 0.09 | 0.23 | 1.7 |
| The same after its removal, and new plans | 0.14 | 0.27 | 1.9 |
| `windows` of that time | 0.02 | 0.06 | 0.3 |
| One epoch's plan, stored | 0.43 | 0.8 | 31 |
| One epoch's plan, from summaries | 7.4 | 20 | 211 |

A real `open` adds five round trips or so, and about 1.6 MB for three recorders' copies of the last three manifests (reasoned). So it should take about a second **if the window ends in an epoch that has its plan.**
If it does not, it waits for one task like the last row, and misses the 3 s.

That row is 69,000 summaries, since an epoch needs the one before it. Spread over 36 recorders it is 1% of a core each, and 2.3 GB while it lasts. Its profile is flat: parsing, the watermarks, the digest and the collector each take about a sixth.

| Tried | Gain |
|---|---|
| Exchanges are not copied into growing lists, and MACs reuse their hashers | 7.8 GB allocated for an epoch, to 4.3. The CPU was within the machine's noise. |
| Each log has a compact index for looking up reads | That step took 22 of 133 core-seconds for ten minutes, and takes 7 |
| Chains of exchanges are followed nearest first | None that could be measured |
| A galloping search of each link's exchanges, from a guess | None: 27 s, and then 29. Dropped. |
| Pivots in order of time, for the cache | 27 s to 23, within the noise. Dropped. The invented recorders all call each other, which is four times the real links. |

## What it gains

The production profile with 30 processes, for 290 s under its faults, with its long links. Each row was run three times, in turn. The machine was at a load of 170, so CPU and bytes mean more than the waits.

| | Wait, s | CPU, s | Received, MB |
|---|---|---|---|
| `open`, from summaries (as `--process '*'`) | 3.0, 4.6, 5.9 | 1.7, 1.8, 1.8 | 6.5 |
| `open`, from heads | 0.8, 0.9, 1.9 | 0.2 | 0.44 to 0.47 |
| One epoch's plan for a history, from summaries | 1.0, 2.4, 1.3 | 0.8, 0.9, 0.9 | 3.2 to 3.5 |
| The same, stored | 0.15, 0.29, 0.16 | 0.15, 0.15, 0.17 | 0.53 to 0.56 |

About 0.4 MB of each is handshakes and manifests. The stored plan is 159 kB. At 300 processes on eleven machines, one `open` of two minutes took 0.84 s and 630 kB.
The roofline is three round trips to the farthest cluster: a connection, its manifest and its heads. The last two could be one.

`bench wait -rows open` repeats the first two rows on Larkspur. With 12 processes and six epochs it fetched 0.99 and 0.25 MB.

The cost to the recorder is the third row, once an epoch. At full size that is about a minute of CPU (estimated by scaling it), so about one core, and 13 MB stored in one group.

## Wrong guesses

- **That epochs tile.** A history's spans share their first and last instant. The first version took neighbours for overlapping, used every other head, and planned the rest again for ever. Its answers were all right; only the test's count of spans that needed no summary showed it.
- **That the sealing recorder could store plans as it goes.** It judges with a carry, which gives no closure, and only in fleets of 100 hosts. So planning is a task of its own, and reads an epoch's summaries a second time.

## What is left

- **A whole replay or check still reads all its summaries,** on the worker that leads it, to make the exact plan. Ten invented minutes took 108 core-seconds, 38 s on 8 threads, and 5 GB. The stored plans could supply all but the two ends.
- **The newest minute or two have no plan,** nor have the epochs since a loss for about a minute after the host's removal.
- The sealer takes over a core of one recorder at full size.
- Plans expire with their time unless it is pinned, and are not archived. A lost chunk has all time up to the last that needs it judged afresh, and a group that cannot be read has all time.

## Tests

`TestStoredPlansGiveTheVerdictOfTheSummaries` is seeded: silences, a lost summary, and a fenced host that returns. It compares `open` with `pull` on random spans and flags, before and after the plans are brought up to date.
`TestPlansAndWorkersAnswerAsTheSummariesDo` does so for `windows`, `status` and refusals too, with a lost host, late uploads and a removal, and demands that the command reads no summary.
`TestAStoredPlanIsTheOneThatSummariesGiveOrIsNotUsed` has a lost piece, a damaged one and a newly named peer. `TestAnOpenedWindowAnswersAsAPulledOne` compares nine commands' JSON on a real fleet.
