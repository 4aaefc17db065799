# Plain Larkspur at full size, in release 0.1

Larkspur at full size, 420 services in 2,400 processes, was recorded for 20 minutes on 36 machines in three sites, while things failed.
**The window sealed, and all of it replayed exactly.** Every figure here is from 3167ad9, unless it says otherwise. The one earlier run, at 4e5a0fc on 30 machines,
had the same faults and was exact too: 187,000 deliveries a second, 33.1 GB. [The journal](scale.md) has what had to change, and the profile of each miss.

| Machines | Cores, memory | Ran |
|---|---|---|
| 24 | 8, 32 GB | 100 services and two agents each |
| 9 | 4, 16 GB | a recorder each |
| 3 | 8, 32 GB | the customers of one region; the first also injected faults and asked for `status` |

They were virtual machines on hosts with other tenants, joined by tunnels that use the machines' own cores. The sites were 40, 70 and 90 ms apart
each way, and wall clocks were set up to 200 ms apart. Nothing was simulated by Reprise. **They were noisy:** their hosts stole 16 cores for the 105 that they used, and the
same work took some of them twice as long as others. No stock fleet ran beside this one. `baseline` ran [for two minutes at a time](#a-thousand-hosts), since by extrapolation its 20 minutes would not have fitted on the recorders' disks.

## Recording

| At | What failed |
|---|---|
| throughout | 462 services were killed or stopped for a new version, and 85 [faults](../docs/faults.md) were injected, each at one process for a few seconds. 70 of them fired, in 3,568 events, and of every kind but `disk` |
| 4:35 | the link between `us` and `ap` was cut for 30 s, across the end of an epoch |
| 9:49 | a recorder in `eu` lost power. It came back three minutes later on an empty disk, and had caught up in 46 s |

![The seal's lag stays between 3 and 7 seconds, but for the cut](images/seal-lag.svg)

| | | Target |
|---|---|---|
| Deliveries a second | 187,000 | 180,000: met |
| Requests | 11,476,460, of which 12,861 went unanswered and none was answered wrongly | |
| Seal lag, when `status` returns | a median of 5.0 s; at most 7.1 s, but for the cut | 10 s: met |
| Stored, one copy | 33.2 GB. The window has 6.6 of log, 16.8 of payloads and 9.8 of checkpoints | 30 GB: **missed** |
| CPU, cores | services 54.2, agents 5.2, recorders about 3.1 | |
| Memory | services 25.3 GB; the largest agent, with 50 processes, 99 MB; the largest recorder 620 MB | 128 MB an agent: met |
| Latency from end to end, by region | p50 29 to 37 ms, p99 157 to 194, p99.9 234 to 466 | |
| Stalls at the start or end of a checkpoint | 1,132 of 98,477 were over 2 ms, and the longest was 33 ms | 2 ms: **missed** |
| Stalls by a long slice of Go code | 43,596 were over 2 ms; the longest was 65 ms | **missed** |
| Stalls by a system call | 8,476 were over 2 ms. Each service has one of 1.5 s, before it first listens | **missed** |

Latency includes the long links and the faults. Stalls are timed by the clock, so they include waits for a core, and are those of the processes that were alive at the end.

## Replay

21 of the machines each pulled, checked and replayed one epoch, all at once. `reprise merge` gave one verdict:

```
Exact: 4000471436 events, 225586295 deliveries and 47976 checkpoints' memory matched, in 405.2 s (43344.3 s of CPU).
```

From outside Reprise, the replays' output was held against the files that the services wrote live, for each process and each ten seconds but the first and the last.
All 8,463,753 lines were the same, and there were no others.

| | | Target |
|---|---|---|
| A whole epoch, on 8 cores | `pull --part` 48 to 64 s, `check` 7 to 14 s, `replay --part` 208 to 406 s | |
| From the first `pull` to the last verdict | 7 min 59 s on 168 cores; 6 min 23 s at 4e5a0fc | 5 min on 32 cores: **missed** |
| Replay's CPU, over the services' live | 0.67x | 0.25x: **missed** |
| Replay's memory, over the services' live | 0.9x; 1.1x, or 27 GB, in the epoch where the cut ended | 1.5x: met |
| Four epochs on one machine, and on four (4e5a0fc) | 907 s and 261 s: 3.5x | 3x: met |

## The wait

The targets are for 32 cores, and **these machines had 8**. The first table is of the whole window: 225.6 million messages, 33.5 GB.
One machine held it in a file system over its disk and up to 10 GB of its memory.

| | Runs | Memory | Target |
|---|---|---|---|
| `pull` | 179, 157, 182 s | 13 GB | |
| as a share of the link | 76, 86, 74% of the 247 MB/s that plain TCP brought a machine beside it | | 80%: **missed** in two |
| as a share of the disk | 12, 12, 8% | | |
| `check` | 220, 147, 194 s | 3.5 GB | |
| `check` of its quarters, on four machines at once | 61.1, 59.4, 56.4 s for the slowest; the other three took 36 to 48 | 3.2 GB each | 60 s: **missed** in one |
| `why`, for 30 pairs that are up to 20 minutes apart | medians of 0.25, 0.50, 0.76 s; at most 0.88, 3.6, 3.3 s | | 1 s: **missed** in two |

The quarters have 32 cores among them, but do not check the reads that cross from one to the next. Each answer of `why` was held against a search of every read between the two.

The rest need only an epoch or two. Each run had a machine to itself, and another epoch.

| | Runs | Target |
|---|---|---|
| `history`, from a shipment's id and a time up to 15 s out | 450, 479 s; 741 s, when it needed two epochs; and **one ran out of memory**, in the epoch where the cut ended | 2 min: **missed** |
| `state`, the first in an epoch | 388, 438, 491 s | |
| `state`, the next 30: median | 2.4, 1.5, 2.4 s | |
| longest | 5.8, 4.3, 4.6 s | 5 s: **missed** in one |
| `step`, longest: forward; back | 23, 11, 16 ms; 165, 41, 107 ms | 200 ms: met |
| `rerun --for 10s` and `diff`, with a delay 11 s into its epoch | 277 + 171 s | 2 min: **missed** |
| 59 s into it, which is the worst | 463 + 153, 523 + 172, 553 + 171 s; 27 GB | **missed** |

All six histories had just the lines that were printed live. Each rerun's window passed `check` and replayed exactly.

## A thousand hosts

The same 2,400 processes ran **at full load** under more and more agents, for 110 s each, by turns with `baseline` (`scale-record -hosts N -for 110s -warm-up 15s -restart-every 1m`).
Services restarted, and faults were injected. They had 18 machines of 8 cores, or 36 for 1,008 hosts. Six recorders had 4 cores each, and three shared 8 with the customers.

| Hosts | 18 | `baseline` | 108 | `baseline` | 1,008 | `baseline` |
|---|---|---|---|---|---|---|
| Seal lag, median, s | 6.1 | 19 | 4.8 | 10 | 5.0, 5.1, 5.8 | 15, 20, 17 |
| at most | **22.8** | 34 | 7.2 | 15 | 5.9, 6.1, 7.3 | 45, 36, 35 |
| Agents' CPU, cores | 4.9 | 9.4 | 7.9 | 29 | 36, 37, 36 | 161, 161, 161 |
| Agents' memory, GB | 2.0 | 1.9 | 6.5 | 8.5 | 34, 34, 34 | 124, 143, 138 |
| Recorders' CPU, cores | 2.5 | 3.8 | 3.7 | 5.4 | 11, 11, 10 | 18, 18, 18 |
| The largest recorder, GB | 0.2 | 0.4 | 0.3 | 0.4 | 0.4, 0.5, 0.5 | 8.1, 6.2, 6.8 |
| Stored, GB | 3.2 | 8.1 | 3.3 | 8.4 | 3.3, 3.4, 3.4 | 9.3, 9.2, not read |
| Unanswered, of 1.18 million | 249 | 312 | 127 | 19 | 481, 223, 858 | 17,349, 12,466, 20,120 |

**With 1,008 hosts the target of 10 s is met**, where `baseline` saturates every machine. Each further host takes about 3% of a core and 31 MB for its agent, and 0.8% of a core among the recorders.
The last of these windows was replayed, and was exact. **With 18 it was missed**, after each round of checkpoints. Each agent then has 133 processes, and one machine had half of its cores stolen.

On one machine, `go run ./bench hosts` measures 10 and 100 hosts, with a process on each. [Their seal lags](measurements-0.1.md) were at most 2.8 and 2.9 s.

Its benchmarks, `bench scale-*`, are in release 0.5. [The production profile at full size](full-size.md) has replaced them.
