# What recording costs a live service

## Method

Stock and recorded builds took turns three times, on a 32-core AMD EPYC virtual machine with 0.1% stolen. To save time, five benchmarks ran at once, each under `taskset` with its recorders and its load generator.
So **each had only the cores given below.** The code was that of c9269aee, which had the second flood rule of [K17](bugs/K17-never-leaves-one-core.md); the release has none. Times are in ms. No call failed that stock served.

**An earlier figure was false.** `bench computing` read the ring's header with package `binary`, which leaves out padding. So it took every process for exact, and the claim that the runs in [offload.md](offload.md) were exact throughout had no basis.

## Latency under load

The target is 2 ms added at p99. Each load begins as a step from 10 calls a second.

| Load | Added at p99: first phase | second phase | Longest call | Exact, %: first phase | second |
|---|---|---|---|---|---|
| `bench computing -only core -phase 3s`, 8 cores | | | | | |
| 0.2 cores | 1.8, 1.7, 1.8 | **9.1, 4.3, 2.2** | 22 | 100 | 100 |
| 0.5 | **2.5**, 1.4, 0.2 | -1.9, 0.3, 0.8 | 22 | 100 | 100 |
| 2 | **2.4**, -0.4, **3.1** | -2.5, 1.4, -1.0 | 25 | 100 | 100 |
| 4 | **32, 32, 44** | **10, 2.1, 16** | 174 | **70, 27, 17** | **0** |
| `-only echo -phase 2s`, 10 cores | | | | | |
| 20% of 59,500 a second | **25, 18, 10** | **2.1, 2.5, 4.8** | 55 | 25, 90, 100 | 0, 0, 100 |
| 50% | **47, 51, 336** | -9.5, **5.3**, 1.6 | 432 | 5, 5, 25 | 0 |
| 80% | **359, 846, 59** | **9.3, 14, 3.0** | 1,120 | 0, 24, 5 | 0 |
| `-only etcd -phase 2s`, 6 cores | | | | | |
| 20% of 10,300 a second | **11, 2.1, 6.1** | **17, 2.4, 11** | 28 | 100 | 100 |
| 50% | **34, 46, 60** | **4.7, 10, 2.3** | 79 | 5, 5, 15 | 0 |
| 80% | **44, 60, 42** | **18, 18, 5.9** | 91 | 0, 5, 5 | 0 |

With the first flood rule, single runs of the first phase added 233 and 265 for echo at 50%, 332 at 80%, 40 for etcd at 50%, and 47 and 323 at 80%.

The load of four cores is nominal, and left few of its eight spare. Two earlier single runs stayed exact throughout: on 10 cores they added 13.5 and then 6.0, and on 16 cores 0.2 and then 1.4.
On a machine so crowded that stock's own p99 was 2 to 8 s, the recorded desk stayed exact, and up to 1,703 more of a phase's 2,400 calls timed out. Nothing was shed, and that gap is not explained.
No benchmark shows latency by the millisecond, so the first phase stands in for the step's target of 50 ms.

| Light handlers | Added | Longest call |
|---|---|---|
| `bench latency -scenarios plain -for 9s`, 8 cores, at p99.9 | -0.1, **3.5, 2.3** | 9.4 |
| `256MB -for 6s`, 6 cores, at p99.9; the third run was cut short | **3.0, 3.9** | 11 |
| `1GB -for 5s`, 5 cores, at p99.9; likewise | **5.4, 5.0** | 13 |
| `bench one-core -for 15s`, the heap of 300 MB, at p99 | **3.4, 2.5, 3.9** | 22 |
| Its neighbour, at p99 | **3.6, 3.1, 3.3** | 24 |

Every finished run of `bench latency` sealed and replayed, and no checkpoint stopped a process for over 2 ms, though one did in an earlier run at 1 GB. Epochs were 3 to 8 s, not the default 60, so checkpoints weigh far more than they would.
The misses in these two tables were not profiled. On one core both processes suffer alike, which points to the copier and the agent.

## CPU

**An exact HTTP call** (`bench call -calls 48000`) takes 154, 160 and 154 µs at both ends, where stock Go on one thread takes 59, 60 and 67. **The target is 75.** A profile on a crowded machine, at 134 µs:

| Share of both processes' CPU | |
|---|---|
| Sending tags, mostly the kernel's UDP path | 13% |
| Waits in the driver, with their changes of thread and the tags received there | 11% |
| Reads, with the `ioctl` and `poll` around each, and finding their tags | 8% |
| The RPC hooks | about 8% |
| Appending records | 4% |

A call makes about 25 system calls, of which four are its reads and writes. No small change would halve that. Tags between processes of one host would have to go through shared memory, which was not tried.

**Flat out** (`bench capacity -for 3s -warm-up 2s`, 10 cores), HTTP keeps 71, 70 and 71% of stock's throughput, and gRPC 84, 73 and 68%, with no hole. **The target is 90%.**
HTTP's profile is still flat: about 13% in the RPC hooks, and, partly within those, 6% for the ring's fresh pages, 4% for records, 4% for the look at the agent's lock and 2% for the driver's.

**A long handler** (`bench alone`, one run) is slower by 3% for a tight loop, 3% for JSON, **5.1%** for sorting, **12%** for a regular expression and **17%** for compressing. **The target is 5%.**
The tight loop was 26% slower before it [counted in a register](preemption.md#tight-loops-count-in-a-register). In that earlier run compressing was 22% faster than stock, so its figure is noise.
Three more runs on a crowded machine gave -3, -5 and 1% for the tight loop, and from -39 to 111% for the others.
