# The measurements of 0.1

These were the published figures from 0.1 to 0.5, and "now" means 0.1. [Performance](../docs/performance.md) has the current ones.

Every target of 0.1, with its figure. All are measured on [Larkspur](../examples/larkspur/README.md), with fresh data and every answer checked, by `go run ./bench` and the words in the table.
They are of 3167ad9, unless a section says otherwise; the fixes after it are to `pull`'s cleaning up and its empty windows, `history`, `rerun`, the length of an injected delay and when `up` returns.
**Full** is the whole fleet on real machines. A figure with a number of processes is from one machine, where it took turns with [`baseline`](baseline.md) three times.
A row is missed if any run missed it. [The production profile](../examples/production/README.md#the-benchmark) has a benchmark of its own.

| What | Target | Now | At `baseline` | Command | |
|---|---|---|---|---|---|
| Scale, under faults | 2,400 processes, 180,000 messages/s, 20 min, exact | 187,000/s; sealed and exact | too large for the disks; for 110 s, its seal lagged by 15 to 45 s | `scale-record`, `scale-replay` | met |
| [Hosts](#hosts) | 1,000, with seal lag under 10 s | 1,008: 7.3 s at most. 10 and 100: 2.8 and 2.9 | 45. 2.4 and 3.7 | `scale-record -hosts`, `hosts` | met; **missed** with 133 processes an agent |
| [Added latency](#added-latency), one hop | 2 ms at p99 | over in 7 runs of 58, all with large heaps; 5.0 at worst | over in 2 of 21; 4,552 at worst | `latency` | **missed** |
| | 2 ms at p99.9 | over in 14 of 58, 12 of them with large heaps; 10 at worst | over in 10 of 21; 71 and more with 1 GB | | **missed** |
| from end to end, 120 processes | reported | 32 cores: 0.6 at p99, 1.0 at p99.9. 8 crowded cores: 66 to 120 at p99 | 8 cores: 536 to 928 | `fleet -simulate=false` | |
| [Longest stall](#checkpoints), heaps of 0, 256 MB and 1 GB | 2 ms | a checkpoint under load: 0.5, 0.7 and 1.5 ms | 1.5, 31 and 106 | `checkpoints` | met there |
| | | of any cause: 5.0, 4.0 and 4.8. Full: 33 for a checkpoint, 65 for a slice | not counted | | **missed** |
| [CPU](#beside-opentelemetry), 120 and 150 processes | 1.10x stock | 0.53 to 0.84x. A dozen processes: 1.4 to 2.0x | 0.81 to 0.87x, beside 0.74 to 0.76x | `fleet` | met; **missed** by a dozen |
| | less than OpenTelemetry | 0.43 to 0.78x. A dozen: 1.2 to 1.5x | 0.68 to 0.72x, beside 0.61 to 0.64x | | met; **missed** by a dozen |
| [The shim's memory](#what-is-stored-and-what-agents-cost) | 4 MB | 0.21 MB | 0.18 | `service` | met |
| An agent's | 128 MB for 50 processes | 98 MB. Full: 99 | 131 | `fleet -hosts 3` | met |
| [Stored](#what-is-stored-and-what-agents-cost) | 30 GB, or 139 B a message | Full: 33.2 GB. 150 processes: 131 to 136 B | 359 to 364 B | `scale-record`, `fleet` | **missed** |
| [Cold history](#the-engineers-wait) | 2 min | Full, on 8 cores: 450 to 741 s, and once out of memory. 120 processes: 12 to 62 s | 12 to 58 | `scale-wait`, `wait` | **missed** |
| `pull` | 80% of link or disk | Full: 74 to 86% of the link, in 157 to 182 s. 120: 73 to 76%, in 17 s | 75 to 76%, in 44 s | the same | **missed** |
| `state`, once its epoch has been replayed | 5 s | Full: 4.3 to 5.8 s at most. 120: 5.0 | 64 | the same | **missed** in one run |
| A step forward; back | 200 ms | Full: 23; 165 ms. 120: 12; 76 | 16; 647 | the same | met |
| [Rerun](#a-rerun) and `diff` | 2 min | Full, on 8 cores: 448 to 724 s. 120: 32 to 36 | 187 to 193 | the same | **missed** |
| [Replay](#replay) of 20 minutes | 5 min on 32 cores | Full: 8 min on 168. 240 processes: 30,000 messages/s on 8 | 16,000 to 19,000 | `scale-replay`, `replay` | **missed** |
| its CPU | 0.25x live | Full: 0.67x. 240: 0.69 to 0.73x | 0.92 to 1.04x | the same | **missed** |
| its memory | 1.5x live, or a refusal | Full: 0.9 to 1.1x. 240: 1.2x | 2.2x | the same | met |
| `check` | 60 s on 32 cores | Full: 147 to 220 s on 8; 56 to 61 as quarters on 32. 120: 1.1 to 1.8 | 1.3 to 2.8 | `scale-wait`, `wait` | **missed** |
| `why` | 1 s | Full: 0.88, 3.6 and 3.3 s at most. 120: 0.14 | 0.51 | the same | **missed** in two of three on the full window |
| Four machines | 3x as fast as one | Full: 3.5x (4e5a0fc). 240: 3.5 to 3.6x | had no parts | `scale-replay`, `replay -parts 4` | met |

**The machines** were virtual AMD EPYCs on hosts with other tenants: twelve of 8 cores, and one of 32. **Those of 8 were noisy.** Each benchmark prints how much of the CPU that it wanted was stolen by the host, and the sections
give that: it was mostly 1 to 16%, and in some runs 25 to 52. On 32 cores it was under 1.1%, but for a few runs at 4 to 7. So trust the runs that took turns, and not the absolute times. To take turns with `baseline`:

```sh
git worktree add ../baseline baseline
go run ./bench programs -from ../baseline -o bin/baseline    # its Reprise, and today's Larkspur
go run ./bench latency -runs 1 -against bin/baseline
```

Each command takes `-json` and `-help`, and works in `$TMPDIR`. [The journal](workload.md) says why the workload and the method are as they are.

## Windows under faults

[The schedule](../bench/schedule.txt) kills, pauses or redeploys a service at least every 5 s, kills or pauses an agent or recorder at least
every 30 s, cuts a link for 30 s at least every 3 minutes, and empties one recorder's disk in each cluster. The run is divided into disjoint windows.
One is exact if it pulls, checks and replays at the first try, and prints only what was printed live. All these have 120 processes at full load.

| `bench faults` and | Commit | Machine | Strikes | Requests | Unanswered | Exact |
|---|---|---|---|---|---|---|
| `-checkpoint-every 3s` | 0a29f90 | 32 cores, busy | 436 | 522,650 | 4,268 | **200 of 200** |
| the same, `-large-heaps 1` (256 MB) | 3167ad9 | 32 cores, at a load average of 30 to 110 | 436 | 523,136 | 4,123 | **200 of 200** |
| `-checkpoint-every 3s -windows 100 -seed 2 -inject-every 5s` | 3167ad9 | 8 cores, 6% stolen | 211, and 130 injected | 260,884 | 1,803 | **100 of 100** |
| `-windows 3 -checkpoint-every 60s -epochs 20`: one hour | 3167ad9 | 8 cores, 2% stolen | 1,303 | 1,568,249 | 11,705 | **3 of 3** |
| the same | 0a29f90 | 8 cores, 5% stolen | 1,303 | 1,569,414 | 11,756 | **3 of 3** |
| the same, `-large-heaps 1` | 3167ad9 | 32 cores, at a load average of 30 to 110 | 1,303 | 1,569,516 | 11,632 | **3 of 3** |
| an hour, `-seed 2 -inject-every 5s` | 3167ad9 | 8 cores, 2% stolen | 1,285, and 796 injected | 1,565,630 | 10,835 | **3 of 3** |

These are all the runs since 3167ad9. Before it, 770 short windows of 770 were exact, and 5 long ones of 6. In the sixth a kill fell between recording a line and writing it, [which the agent now settles](last-write.md).
Allow 30 GB for 200 short windows or 15 for the hour, and 20 more for each large heap.

Neighbouring windows are not independent, and this schedule is gentler than the faults in [promises.md](../docs/promises.md). Around `baseline` the figures were
[209 of 210 short windows, and 2 of 3 long ones](baseline.md#windows-under-faults).

## Added latency

`bench latency` calls one desk 1,000 times a second, open loop, with a real agent, three recorders and three checkpoints in each run, by turns with stock Go on all cores. Runs last 24 s, or 48 s with 256 MB,
or 100 s with 1 GB (`-for 20s`). Every run's window sealed and replayed. Since the machines of 8 cores were noisy, it was all run again at c974cfd on the one of 32, four benchmarks at once on 8 cores each;
nothing was stolen there, but they shared its caches, memory and disk, and one run was cut short for time. All figures are in ms.

![Large heaps added 71 ms and more at the baseline, and now up to 10](images/latency.svg)

| Beside | Added at p99 | at p99.9 | `baseline`, at p99.9 | Longest: stock; recorded; `baseline` | Stolen, % | Four at once: at p99 | at p99.9 |
|---|---|---|---|---|---|---|---|
| Nothing else | 0.2, -0.2, 0.9 | 1.1, -0.6, 1.6 | 0.3, **5.3**, 0.2 | 5.4; 8.5; 25 | 2, 4, 3 | 0.2, 0.2, 0.5 | -2.5, -1.3, 0.2 |
| Two CPU-bound goroutines | 1.8, -2.4, -0.1 | **4.2**, -9.7, 0.4 | -1.9, -0.4, -2.3 | 25; 16; 6.8 | 3, 14, 1 | -4.1, -3.9, -4.1 | -6.9, -5.2, -4.4 |
| An fsync for each call | 0.0, 1.3, 0.7 | 0.1, **3.4**, 1.96 | 0.8, 1.0, 0.0 | 6.9; 14; 8.5 | 2, 9, 8 | 0.3, -0.3, -0.1 | -1.6, -2.6, -2.2 |
| Recorders killed and frozen | 0.0, 0.0, -0.1 | 0.6, -0.7, -0.5 | -1.0, -0.2, 0.0 | 8.8; 8.1; 6.0 | 1, 1, 1 | 1.1, 0.5, 0.5 | 0.1, 0.3, -0.4 |
| A live heap of 256 MB | 0.5, 1.4, **2.9** | 0.7, 1.0, **4.3** | **8.8, 11, 2.3** | 11; 21; 27 | 5, 13, 16 | 0.8, 1.7, 1.4 | -0.5, **2.6, 2.4** |
| All of those at once | -1.1, -0.7, -0.3 | -2.2, -1.0, -0.6 | **2.5, 9.2, 13** | 11; 7.5; 41 | 3, 2, 1 | -2.2, -2.0 | -2.7, -1.8 |
| A live heap of 1 GB | -1.1, 0.2, 1.0 | -12.5, -0.5, **3.0** | **4,925, 90, 71** | 105; 53; 6,060 | 52, 1, 1 | **2.1**, 1.5, **2.4** | **4.5, 3.6, 4.5** |

**The row is missed.** With small heaps the two misses are within the noise, for stock's own p99.9 in those rows ran from 2.0 to 17. With large heaps they are not: with 1 GB and four benchmarks at once, every run missed.
The shim counted no checkpoint of over 2 ms with a large heap. In those three runs it counted 2 to 6 stalls each, by system calls and long slices, where a p99.9 is a hundred calls; so most of that tail is not one long stall.
Two more runs with 1 GB had that machine to themselves, with 4% stolen, and missed too: they added 0.9 and **4.3** at p99, and **2.6 and 10** at p99.9, with 2 and 19 such stalls.

Earlier code had missed once in 46 runs, on quiet machines. So c974cfd took turns with 738f9ab, which has that shim, on six more machines of 8 cores (`-scenarios 256MB` and `1GB`, with `-against`).

| Added at p99.9 | Under 4% stolen | 4 to 55% stolen |
|---|---|---|
| c974cfd, 256 MB | 0.3, 1.2, 1.3 | -9.7, -4.2, -0.6, 0.4, **5.0, 10** |
| 738f9ab | -0.3, 0.6, 0.9, 0.9, 0.9 | -2.7, **2.1, 3.2, 4.6** |
| c974cfd, 1 GB | 0.7, 1.1, 1.6 | 1.5, 1.7, **3.4** |
| 738f9ab | 0.2, 0.8, 1.0, 1.5 | 1.6, **4.5** |

Both miss when the host takes their cores, and neither when it does not. That shows no regression to speak of, though one of some tenths of a ms is not ruled out. It does not explain the misses with four benchmarks at once.
[The journal](gc-tail.md) has the trace of the tail, the designs that were tried, and what we suspect.

**After the fixes** the four rows with small heaps were measured again, as 0.2 (0f9ad99) and 0.4 (ef090e5) by turns, with `-runs 1 -for 18s`: four benchmarks at once on 8 cores each of an idle machine of 32, under 1% stolen.
Every window sealed and replayed. Large heaps were not measured again.

| Added to stock, ms | 0.2: at p99 | at p99.9 | 0.4: at p99 | at p99.9 |
|---|---|---|---|---|
| Nothing else | 0.7, 0.5, 0.6 | 1.1, 1.5, 0.7 | 0.5, 0.2, 0.4 | 0.3, 1.3, 1.5 |
| Two CPU-bound goroutines | -3.0, -2.8, -2.9 | -3.7, -3.1, -2.4 | -3.0, -3.0, -2.6 | -3.3, -3.1, -2.7 |
| An fsync for each call | 0.8, 0.5, 0.2 | 1.4, 1.7, 0.3 | 0.3, 0.1, 0.2 | 0.5, -0.2, 1.2 |
| Recorders killed and frozen | 1.1, 0.5, 0.7 | **5.0**, 1.1, 0.5 | 0.4, 0.6, 0.4 | 0.9, 0.6, 0.9 |

The desk's handler is short. `bench outgrow` gives it one that needs more than a core. Before [the messages level](messages-level.md), which has not been measured, it [took all cores](outgrowing.md) after 3.8, 6.5 and 3.3 s, was then within 4.2, 1.6 and 1.0 ms of stock at p99, and
recorded again 9 s after the rush (8% stolen). Held to one core, as `baseline` always is, it left 3,223 to 5,688 of about 10,000 calls unanswered.

## Checkpoints

One desk at 1,000 calls a second, with its agent, three recorders and the load on 8 cores. The shim times its own stalls by the wall clock; `baseline` timed only its forks. Every window sealed and replayed.

![A checkpoint stopped a large heap for 20 to 100 ms, and now for under 2](images/stalls.svg)

| `bench checkpoints -heap` | `0 -checkpoint-every 3s -for 30s` | `256` | `1024 -checkpoint-every 30s -for 120s` |
|---|---|---|---|
| Longest checkpoint under load, ms | 0.46, 0.29, 0.25, 0.25, 0.24, 0.20 | 0.56, 0.74, 0.47, 0.66, 0.60, 0.64 | 1.52, 1.52, 1.51 |
| the same, at `baseline` | 1.11, 1.46, 1.06 | **31, 24, 23** | **106, 104, 93** |
| Longest in its life, with its start | 1.7, 1.5, **3.1, 3.5**, 0.8, 1.0 | 1.97, **2.3, 2.7**, 1.1, 0.6, 1.8 | **3.3**, 1.5, 1.5 |
| Longest stall of any cause | **4.2, 3.7, 3.1, 5.0**, 0.9, 1.8 | 1.97, **4.0, 2.7, 2.2**, 1.4, 1.8 | **3.3, 3.7, 4.8** |
| System calls and slices of over 2 ms, under load | 1, 4, 0, 1, 0, 0 | 0, 3, 0, 1, 0, 0 | 5, 24, 15 |
| Stolen, % | 10, 22, 6, 14, 2, 9 | 2, 14, 1, 9, 2, 2 | 8, 16, 16 |
| Longest run-up, s (an epoch is 3, 15 and 30) | 3.0 | 15.1 | 30.5 |
| Memory of the image being copied, MB | 8 | 580 | 2,305 |

A process's first checkpoint is a fork, before any of the service's code runs. The process then waits for that image, for 2 s at most, which delays its start (by 28 to 64 ms in three starts on a busy machine) and is not counted as a stall.
Stalls under load are sampled every 20 ms, which can miss a try that is repeated sooner.

The misses in a fleet seem to be waits for a core. Among the same 120 processes, the longest of their last checkpoints took 1.1, 1.3 and 0.8 ms on 32 cores, and 8, 21 and 36 on 8 crowded ones; the median was about 0.2 on both.
[The journal](large-heaps.md) has what the kernel charges, and the designs that lost.

## Beside OpenTelemetry

`bench fleet -processes 120 -simulate=false`. OpenTelemetry traces every gRPC and HTTP call, and exports to a sink that decodes the spans and stores nothing. Its CPU includes the sink's, and Reprise's the agents' and recorders'.
Latency is from end to end, over three to five hops. On 8 cores, with 8 to 13% stolen, the machine was close to full, and the tails are mostly waits for a core.

| ms | 32 cores: CPU a request | p99 | p99.9 | Longest | 8 cores: CPU a request | p99 | p99.9 | Longest |
|---|---|---|---|---|---|---|---|---|
| Stock | 13.6, 13.4, 14.0 | 7.7, 7.7, 7.8 | 10, 10, 10 | 15 | 12.0, 11.6, 11.3 | 52, 45, 41 | 76, 67, 66 | 111 |
| Stock on one thread | 7.2, 7.0, 8.1 | 6.1, 5.9, 7.0 | 8.0, 7.8, 8.8 | 10 | 8.1, 8.0, 7.4 | 22, 20, 16 | 42, 28, 24 | 65 |
| OpenTelemetry | 15.5, 15.7, 17.2 | 8.6, 8.8, 11 | 12, 14, 15 | 26 | 14.0, 13.9, 13.9 | 166, 186, 213 | 258, 311, 340 | 426 |
| OpenTelemetry on one thread | 8.9, 9.6, 8.5 | 8.8, 11, 8.8 | 13, 15, 13 | 21 | 9.4, 9.4, 9.4 | 44, 52, 91 | 88, 106, 155 | 192 |
| **Recorded** | 7.8, 7.8, 7.4 | 8.1, 8.3, 7.8 | 11, 11, 9.7 | 15 | 8.9, 8.6, 8.6 | 172, 111, 107 | 295, 229, 263 | 378 |
| Recorded by `baseline` | | | | | 10.1, 9.9, 9.2 | 970, 975, 567 | 1,332, 1,556, 809 | 2,042 |

Most of the gain over stock comes of keeping to one thread. Against stock on one thread, recording took 0.92 to 1.16x here, and 1.44 and 1.15x in two runs of 150 processes, where it was 0.84 and 0.74x plain stock.
**A fleet of a dozen misses both targets** (19% stolen), because nine recorders then take two thirds of all its CPU. Each uses 5 to 8% of a core however little it is sent, and two fifths of that is Go's scheduler waking for clocks, etcd and cuts.
We tried no other design for that.

## What is stored, and what agents cost

`bench fleet -processes 150 -hosts 3 -checkpoint-every 60s -epochs 3 -stock=false`, and once with `-epochs 20`. That is 50 processes to an agent, on 8 cores with up to 10% stolen. Every window replayed exactly.

![Checkpoints fell from 250 bytes a message to about 32](images/stored.svg)

| | `baseline`, 3 minutes | Now, 3 minutes | Now, 20 minutes | Full |
|---|---|---|---|---|
| Log, B a message | 28, 28, 27 | 28, 27, 27 | 28 | 29 |
| Payloads | 84, 87, 85 | 73, 74, 74 | 74 | 74 |
| Checkpoints | 252, 248, 247 | 35, 31, 30 | 35 | 43 |
| **All three**; the target is 139 | 364, 362, 359 | 135, 132, 131 | 136 | **147** |
| CPU a request: services, µs | 5,789, 5,582, 5,114 | 5,897, 5,384, 4,747 | 5,513 | |
| agents | 993, 878, 814 | 526, 476, 409 | 479 | |
| recorders | 1,392, 1,297, 1,193 | 1,282, 1,186, 1,046 | 1,248 | |
| **An agent's own memory, peak, MB** | **131**, 114, 116 | 98, 96, 93 | 98 | 99 |

- The full window, with its restarts and faults, misses by a tenth. The journal has where the bytes go, and what was tried, for [checkpoints and the length of an epoch](checkpoint-storage.md) and for [payloads](payloads.md).
- An agent's memory is what is private to it, and not the rings and images in the host folder. With a 1 GB heap among its 50 processes (`-load 0.5 -large-heaps 1 -heap 1024 -epochs 2`) it peaked at 95 MB.
- **The shim's memory**, from `bench service`, was 0.21 MB in each run, and 0.18 at `baseline`; the whole process's private memory was no more than stock's. Each connection takes about 1 kB more, and a buffer only while
  it holds bytes; the conformance suite's 900 busy ones took 2.8 MB, in an earlier run. So some thousands would pass 4 MB, and so can a burst of large messages, for about a second.
- In 0.1, tags were 8.3 B a message at 12 processes, and 11.0 to 11.5 at 120 and 150. They are [larger now](bugs/N-tags-over-16-bytes.md).

## Hosts

`bench hosts` puts a process on each host, at a tenth of the load, on 8 cores with up to 9% stolen. The whole fleet has 18, 108 and 1,008, on real machines.

| Hosts | 10 | `baseline` | 100 | `baseline` |
|---|---|---|---|---|
| Seal lag, at most, s | 2.8, 2.7, 2.7 | 2.4, 2.2, 2.2 | 2.9, 2.5, 2.9 | 3.5, 3.7, 2.9 |
| Agents' CPU, cores | 0.23, 0.21, 0.20 | 0.31, 0.34, 0.26 | 1.8, 1.7, 1.7 | 2.5, 2.5, 2.2 |
| Agents' memory, GB | 0.43, 0.43, 0.45 | 0.65, 0.66, 0.57 | 3.4, 3.6, 3.5 | 5.2, 4.8, 5.1 |
| Nine recorders' CPU, cores | 0.71, 0.69, 0.64 | 0.64, 0.71, 0.55 | 1.8, 1.7, 1.6 | 1.9, 2.0, 1.7 |

`bench status` runs [1,000 synthetic hosts](large-fleets.md#sealing-incrementally) against real recorders, and `bench groups` measures [what more groups of recorders add](sharding.md#what-it-gains).

## Replay

`bench replay` records a window, holds its replay's output against the live run's, and then times a replay. Memory is what is private to the processes, against the live services' alone.

| `bench replay -processes` | `240 -load 0.6`, `baseline` | now | `2400 -load 0.25 -epochs 1 -checkpoint-every 60s` | `24 -large-heaps 2` |
|---|---|---|---|---|
| Cores; stolen, % | 8; 3 to 6 | 8; 3 to 16 | 32; 0 to 6 | 8; 39 |
| Messages, millions | 0.57 | 0.57 | 2.4 | 0.1 |
| Wall, s | 32, 30, 35 | 18, 19, 19 | 23, 21, 21 | 10, 11, 10 |
| CPU, µs a message | 295, 275, 308 | 213, 222, 219 | 243, 226, 229 | 320, 333, 311 |
| of which the services' own code | | 129, 135, 134 | 137, 127, 129 | 113, 117, 111 |
| CPU, over live | 0.98, 0.92, 1.04 | 0.70, 0.73, 0.69 | 0.68, 0.69, 0.69 | 0.89, 0.93, 0.87 |
| Memory, over live | 2.2 | 1.17 | 1.09 | 1.05 |

- **20 minutes in 5, on 32 cores: missed.** The third column's rate would take 32 to 35 minutes for 216 million messages; that is an extrapolation.
- **A quarter of the live CPU: missed.** A process can seldom run more than a message ahead of its peers, so its own code runs with cold caches, and takes 0.4x by itself. A hand-off's floor is 6 to 13 µs a message.
  [The journal](replay-speed.md) has the profile, and the designs that were tried.
- **Memory** is met by a fleet that needs over 64 MB a core, and one that does not fit is refused before anything runs. Smaller fleets' epochs run side by side unless `--epochs-at-once 1` is given.
- **Parts.** With `-processes 240 -load 0.6 -epochs 8 -checkpoint-every 15s -parts 4`, the whole took 3.6, 3.5 and 3.5 times as long as its slowest part, and the merged verdict was the whole replay's.

## The engineer's wait

The targets are for a whole window on 32 cores. We had the whole window on 8, and on 32 the two minutes at a fifth of the load that one machine could record.

![A state, a step back and a rerun are several times quicker than at the baseline](images/wait.svg)

| | Target | 120 processes, `baseline` | now | 2,400 at a fifth of the load |
|---|---|---|---|---|
| Cores; messages, millions | 32; 216 | 8; 1.05 | 8; 1.05 | 32; 4.8, 4.2, 4.2 |
| Stolen, % | | 40, 45, 32 | 38, 26, 4 | 7, 0, 0 |
| Cold history, s | 120 | 12, 55, 58 | 62, 18, 12 | 115, 35, 39 |
| Window, GB | | 0.41 | 0.15 | 2.5, 1.4, 1.3 |
| `pull`, s | | 3.6, 3.9, 3.8 | 3.3, 3.0, 3.0 | 6.7, 5.0, 6.4 |
| as a share of the disk's speed, % | 80 | 29, 28, 33 | **14, 15, 15** | **63, 11, 9** |
| of a link's (100 Mbit/s, and 1,000) | 80 | 76, 75, 76 | **73, 74, 76** | 84, **78, 76** |
| `check`, s | 60 | 1.9, 2.8, 1.3 | 1.8, 1.1, 1.2 | 3.9, 3.2, 2.9 |
| `why`, longest, s | 1 | 0.15, 0.51, 0.21 | 0.14, 0.08, 0.06 | 0.60, 0.36, 0.37 |
| `state`, the first in an epoch, s | | 13, 50, 33 | 27, 27, 23 | 29, 26, 25 |
| after that, longest, s | 5 | 64, 50, 29 | 4.7, 5.0, 3.4 | 1.8, 1.3, 1.2 |
| A step forward, longest, ms | 200 | 10, 16, 9 | 12, 10, 9 | 10, 12, 11 |
| back | 200 | 302, 647, 129 | 76, 60, 27 | 23, 27, 51 |

The commands are `bench wait -epochs 2 -runs 1`, with `-pairs 15 -looks 8`, and with `-processes 2400 -load 0.2 -link 1000 -pairs 30 -looks 15`. The first fleet of 2,400 was overloaded as it was recorded, with 24,425 requests unanswered.
A cold history at `baseline` is a `pull` and a `find`. Either may need one epoch or two, by luck, which is most of the spread. The noise favours the new code here.

- **A cold history** is nearly all replay, and so has [its profile](replay-speed.md). [The designs](queries.md#a-cold-history).
- **`pull`** spends 2.5 s on round trips, and then 15 to 20 s of CPU for each GB. [Its profile and designs](window-layout.md#fetching).
- **`check`** takes 360 to 400 ns of CPU an event at 120 processes, and 760 to 970 at 2,400 quiet ones. [Its profile and designs](queries.md#check).
- **`state`** is quick only within an epoch that has been replayed once, by `history` or by an earlier `state`. [The designs](stopping.md#getting-there).

## A rerun

`bench wait -rows rerun` delays one message by 200 ms, follows that for 10 s, and runs `diff`. The message is a second before its
epoch ends, which is the worst case. The two must agree on where the runs part, nineteen replies in twenty must still come, and the derived
window must check and replay. All did. The target is 120 s for both, and it is **missed** even at a fifth of the load.

| Processes, load, run-up | Cores; stolen, % | `rerun`, s | `diff`, s | MB a process |
|---|---|---|---|---|
| 120, full, 29 s: `baseline` | 8; 2 to 4 | 116, 118, 128 | 71, 70, 66 | 14 to 15 |
| the same, now | | 23, 26, 25 | 9.1, 9.6, 10 | 12 |
| 2,400, a fifth, 59 s | 32; 7, 0, 0 | 143, 107, 103 | 23, 20, 21 | 9 to 10 |

[The journal](rerun-speed.md#what-is-left) has where the time goes, and the designs that were tried.

`go run ./bench overload -load N` puts 36 services on one core, and reruns them with a delay of 1 µs, so all that differs is the model's error. Each cell is three changes in one window,
at 738f9ab → aa105ea, on a virtual machine of 8 cores. `baseline` was not tried. **An overload is still milder in a rerun**, by about half as much, and is labelled as one ([why](rerun-overload.md)).

| Load | Unanswered live | Replies only in the rerun | only in the recording | Double bookings in only one | A reply's median shift, ms |
|---|---|---|---|---|---|
| 3 | 0 of 5,507 | 0, 10, 3 → 0, 6, 1 | 0, 0, 0 → 0, 1, 4 | 6, 5, 5 → 7, 6, 7 | -9, -7, -7 → 0, 0, 0 |
| 4 | 837 of 7,472 | 839, 922, 1,012 → 387, 419, 598 | 0, 0, 0 → 0, 3, 3 | 8, 10, 7 → 6, 5, 4 | -7, -6, -7 → 0, 0, 0 |
| 5 | 6,459 of 9,056 | 1,393, 1,627, 1,460 → 938, 849, 755 | 19, 32, 31 → 48, 76, 66 | 4, 3, 0 → 0, 0, 0 | -332, -152, -88 → -96, -30, 0 |

That showed no cost in time, within wide noise: at 120 processes, alternately, a rerun took 14.3, 23.9 and 26.2 s before, and 21.7, 19.3 and 18.0 after.

## The page

`bench ui` records 2,400 real processes for 40 s at a tenth of the usual load (about 750,000 messages), and opens `reprise ui` on that window in
Chromium with no GPU. Three runs on 32 cores, each with a new recording; `baseline` had no page.

| | Runs | Target |
|---|---|---|
| From the command's start to lanes and holes, s | 0.34, 0.32, 0.31 | |
| To the whole first screen, with all traffic, s | 0.55, 0.56, 0.55 | under 2: met |
| The longest frame while panning services, processes and single messages, ms | 16.8, 16.8, 16.8 | 60 frames a second: met |

A search and a rerun from the page cost what `history`, `rerun` and `diff` do.
