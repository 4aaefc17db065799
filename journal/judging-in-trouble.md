# Judging a large fleet in trouble

## The problem

In [the second run at full size](where-the-time-goes.md#closing-cuts), one judgement beside fenced hosts made 476 provers and took 61 s, and probes read the whole fleet's summaries 12 times in a minute.
The invented summaries on which `open` had been measured showed neither, since no invented host ever lagged.

They now can. `BenchmarkTrouble` in `internal/store/catalog` has 480 hosts and 45 recorders' clocks. A link is cut for 15 s, a host is lost, and about 48 hosts make no exchange for 100 to 200 s.
A third of those promise nothing either, and date their backlog by their last promise. Half are fenced, and return.

Each figure below is of one run, on a machine at a load of 250 to 580. The same work varied by a quarter in CPU, so smaller differences mean nothing. The recorders' CPU is included, and memory is the peak of the live heap.

## Closing cuts

A clock is awaited from its first promise in the evidence. So if the evidence begins inside a silence, every host seems to join there, and each needs a prover. That repeats for each fenced host's last promise.

| One closing of 85,000 summaries that begin in a silence | Core-seconds |
|---|---|
| Before | 566 |
| The provers of one graph share the hosts' stamps, and the pivots that they try (`clockbounds.Search`) | 7.9 |
| And none is made for time before the horizon, of which nothing is asked | 2.8 |
| And the graph copies no exchange until an estimate needs it, and searches no edge that cannot give a better reading | 1.1 |

All four gave the same spans. The search is still quadratic in the hosts that truly join during a silence, but each further host costs lookups and no walk of the graph.

## Probes

**That alone gained nothing for an epoch that ends in a silence.** Its cost was the probes: each read up to 30 s of the whole fleet and rebuilt the graph, and all were repeated whenever the reader looked further.

| Option | Verdict |
|---|---|
| Parse only a summary's clocks | Not built. The bytes would still cross the network, and be decompressed. |
| Probe the present first | Rejected. A host that has rebooted since would count as ended, and its cut would be closed by the 5 s assumption though an exchange exists. |
| **Follow the awaited hosts by name** | Chosen. No cut closes while one is mute, so the fleet is sampled only from where the last of them speaks. What was found serves every verdict of the judgement. |

| An epoch that ends 220 s before the silence does | Core-seconds | MB read | Live MB |
|---|---|---|---|
| Its states, before | 190 | 1,152 | 1,481 |
| With shared provers alone | 217 | 1,157 | 1,388 |
| Now | 29 to 38 | 204 | 660 |
| Its plan, before | 442 | 1,712 | 4,114 |
| With shared provers alone | 347 | 1,703 | 3,962 |
| With the new probes and graph, and the summaries freed before planning | 91 | 704 | 2,493 |
| Now, on a recorder: its head and no plan | 57 and 65 | 293 | 1,075 and 999 |

A plan lists the logs that close its cut, which here are 105,000 more summaries. `open` needs none of those. So a recorder stores only the head of an epoch that needs over 60,000, and a worker plans it when asked.
Runs long after a span are also kept in a compact form; that was not measured by itself.

**Origins.** A host that fell behind has five processes whose checkpoints are before the horizon. Each could have three epochs of the whole fleet judged for its origin. The reader now goes back instead where that is cheaper, and only as far as a backlog's date. Its gain was within the noise on these summaries.

## Twenty minutes

The same trouble was put in 21 invented minutes, and one planner took all their epochs: 1,260 core-seconds, and 2.2 GB at most. Every epoch got its head, and all but two their plan.
`open --partial` of 20 minutes then read no summary. It took 0.1 to 0.2 s and under 2 MB, three times, with no long link.
That is after the trouble has passed. An epoch that still awaits a running host has no head.

## Equal answers

| Held against the old code | Result |
|---|---|
| The shared provers: every closing in the tests of the seal, the catalog and the simulation, with the old prover run beside the new | 47,000 verdicts, 6,000 of them with open cuts, and 7,600 ends. None differed from the horizon on. |
| Those, the probes and the graph: 180 random spans of 60 seeded fleets of 18 hosts in trouble | Equal manifests, watermarks, segments and chunks. Some encoded plans differed, probably in how far their scales reach beyond the cut. |

## Found on the way

- **A lost host's readers were not always asked to upload.** The cheapest repair could be a frame on the lost host itself. In a run of the profile with 30 processes, that left one reader broken for 55 s. Readers are now asked as if a fenced host will not answer.
- **Two stored plans could not be joined after a hole,** since the later one's run-up had the hole and not its gap. A history across them was refused.
- **A first version of the probes never ended,** since a sample around a host's last summary began just after it. It was not landed.

## Through cut links

In the third run a judgement of a minute often met a cut of one of its own links. It was thrown away, and the wait before the next try doubled: 30, 60, 120 and 240 s, which would also explain the seven minutes for which calm time once stayed `open`.
Nor did a planner begin unless every group answered within the same 4 s. And `open` used no stored plan if a link was cut as it looked, so it had all twenty minutes judged afresh.

| Option | Verdict |
|---|---|
| Keep the parsed summaries for the next try | Not built. Probes, origins and the storing of the plan fail too, and some of those failures only change the verdict. |
| Plan without the group that is away | Such a head would be outdated when the link heals. |
| **Repeat each listing and each write until its group answers** (`client.WithPatience`) | Chosen. Manifests and summaries only grow, so parts that were read at different times still make a true view. |

A planner's calls wait for up to 90 s. Those of `open` and of its tasks wait a second for each 5,000 summaries that they would otherwise read, and 30 s at most, so a small fleet never waits. A failed try no longer counts.
A recorder now takes its own epochs before those for which it stands by, stands by for twice as long as its last judgement took, and looks for outdated plans four times an epoch.

In `TestEpochsArePlannedWhileLinksKeepBeingCut` one of five groups is cut off at every moment, for 15 s at a time, and a listing takes 2 s. Before, no epoch of four had a plan after five minutes. Now three have after 90 s, and the last after 315 s.
That is in virtual time, with 50 idle hosts. **It has not been run at full size.**

## What is left

- **The aim of 1 GB is missed.** The five epochs in and after the trouble took 1.0 to 2.2 GB, and 57 to 98 core-seconds. A parsed summary is 9 kB, and the verdict needs all of them at once.
- **Overlapping backlogs chain.** The horizon is one for all hosts, so a backlog dated before it takes the whole fleet back, where another begins. One minute after the trouble needed 173,000 summaries. A horizon for each host would end that.
- **Time whose sender a running host may yet name gets no head,** for up to 15 minutes. Nor does any time while a silent host has yet to be fenced. Meanwhile `open` has a worker judge it. Time that awaits only uploads [has its head](bugs/SH4-time-without-a-plan.md).
  The recorder logs why an epoch has no plan.

## Tests

`TestClosingCutsSearchesLittleMoreForEachHostThatJoins` counts the walks of the graph, and `TestProbesPassOverTheTimeInWhichHostsAreMute` the summaries that probes read.
`TestProbesFindWhatAllTheSummariesShow` is seeded, and compares states and cuts with one verdict on every summary. `TestTimeInTroubleIsOpenedFromHeads` demands that `open` reads none.
