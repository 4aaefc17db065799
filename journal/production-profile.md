# The production profile, and the mark to beat

Every figure up to 0.5 was taken on plain Larkspur: light services that call each other directly, keep their state in memory, and run on hosts that never vanish.
The stand-in's hosts also share a network stack and a folder of listeners, and its long links exist only inside the shim. So the benchmarks could not show what fails in production, and stock Go could not run on the same links.
[The profile](../examples/production/README.md) is the workload that can.

## How to make machines

| Option | For | Against |
|---|---|---|
| Add proxies and stores to a topology for `reprise up` | No root, and no new launcher | Hosts share listeners and addresses. A killed host closes its connections. The launcher is part of the release under test, so 0.5 could not lose a host. |
| One `reprise up --machine` in each network namespace | Separate stacks | Still no stock fleet, and the links delay only recorded traffic, not the database's |
| **Start agents and recorders directly, each machine in its own namespaces** | Runs any release, or none, on one network | It needs root, and a small supervisor of its own |

Only the last was built. A locked thread holds each machine's namespaces, and its process 1 waits on a pipe, so a launcher that is killed leaves no process, interface or tmpfs.
The kernel here has no netem, so the long links are TUN devices with a queue in the launcher. A cut drops packets, and TCP's own backoff follows.

## The mark

```sh
go run ./bench programs -from ../reprise-0.5 -o bin/old
go run ./bench programs -o bin/new
taskset -c 0-15 bin/new/bench production -programs bin/old -cores 0-7 \
  -processes 60 -hosts 12 -checkpoint-every 10s -calm 10s -for 90s -stories 1 -seed 1
```

Three rounds, with seeds 1, 11 and 21, on an idle AMD EPYC virtual machine of 32 cores (0.2% stolen at most).
To save time the two releases did not take turns: they ran at once, on 16 cores each, and swapped halves each round.
70e3666 is 0.6 in the making. It has the payload cache and lazy windows, and does not have offload, scratch stores, or uploads from the cache after a loss.

| | 0.5 (c1c52a2) | 70e3666 |
|---|---|---|
| Time that can be pulled, % | 8.4, 0, 15.5 | 100, 100, 100 |
| Process-seconds exact, % | 7.9, 0, 15.1 | 79.7, 80.7, 75.3 |
| at the messages level | none | 19.4, 19.0, 18.1 |
| missing | 92.1, 100, 85.0 | 0.92, 0.35, 6.6 |
| Missing before a host's loss, s | 17, all 25, 14 | 0.65, 0.59, 1.2 |
| Of about 1,900 sampled requests, whole, % | 6.5, 0, 12.8 | 98.5, 99.3, 93.8 |
| Added at p50, ms (stock: 15 to 22) | 6.6, 14.2, 9.0 | 5.2, 7.0, 6.6 |
| Added at p99, ms (stock: 333 to 435) | 102, 169, 160 | 28, 3.8, 78 |
| Added at p99 of the worst burst, ms (stock: 60 to 77) | no burst, 1,377, 1,096 | no burst, 104, 310 |
| Services' CPU added, ms a request (stock: 28 to 33) | -0.4, 1.3, 2.4 | -1.2, -1.2, 0.0 |
| Agents' CPU, ms a request | 2.6, 2.5, 2.5 | 5.0, 4.9, 4.6 |
| Recorders' CPU, ms a request | 3.6, 3.3, 3.2 | 7.1, 6.4, 5.9 |
| Unanswered under faults, % | 2.2, 6.8, 5.1 | 2.1, 6.9, 2.4 |
| Recorders' disks, all copies, kB a process-second | 210, 210, 194 | 260, 248, 248 |
| Agents' disks at the end, MB a process | 0.8, 0.8, 0.9 | 19, 19, 19 |
| Log, B a message | 48, none, 45 | 71, 71, 73 |
| Payloads, B a message | 427, none, 408 | 492, 500, 511 |
| Checkpoints, B a message | 623, none, 384 | 334, 311, 278 |
| Replay's CPU, µs a message | 1,080, none, 874 | 193, 196, 213 |
| Cold history, s | 24, refused, 30 | 21, 20, 22 |
| First state, s | 9.6, refused, 10.6 | 1.6, 1.4, 5.0 |
| Rerun and its outcome, s | 24, refused, 36 | 26, 25, 40 |
| Reruns that show the true cure | 0 of 2 | 0 of 3, each `inconclusive` |
| Answers that the logs contradict | 0 | 0 |

## Reading it

- Agents and recorders cost nearly twice the CPU that they did in 0.5. That was not profiled.
- Replay is not five times faster. The processes that compute are a fifth of the fleet, as is the time at the messages level, which is not replayed. The same helps the waits and the checkpoints.
- 0.5's bytes a message come from the few seconds that it could pull.
- Epochs of 10 s make checkpoints costlier than the default would, and holes shorter. One host in 12 is lost in 90 s, which is far more than in production.
- What a lost host costs others depends on where in an epoch it goes, which the seed does not fix. Expect `missing` to vary.
- Ten seconds hold about 2,000 requests, so p99 is rough. It is also mostly the database's distance.
- 0.5 gives no verdict, so the benchmark searches its rerun. That showed neither the alarm nor the rival's refusal, which counts as no cure, and not as a wrong answer.

## At 240 processes

`bench production -processes 240 -hosts 48 -compute 0.25 -checkpoint-every 20s -calm 20s -for 90s -stories 1`, with seeds 1, 11 and 21, taking turns with c1c52a2 on one quiet machine of 32 cores. The newer commit is 333659c.
Only one run of each finished within the 400 s allowed. Three more gave their recording figures first. A dash is a figure that was not reached.

| | c1c52a2 | 333659c |
|---|---|---|
| Process-seconds exact, % | 47.9, 35.0, 3.8 | -, 98.4, 98.1 |
| Requests with their whole history, % | 47.3, 33.7, 2.9 | -, 99.7, 99.97 |
| Missing before a host's loss, s | 7.3, 21.4, 22.3 | -, 1.4, 0.7 |
| Added at p50, ms | 4.1, 1.4, 2.6 | 15.3, 2.9, 2.4 |
| Added at p99, ms | 113, 44, 106 | 299, 109, 102 |
| Added at p99 of the worst burst, ms | 1,604, 1,387, 2,609 | 115, 28, 464 |
| Agents' CPU, ms a request | 3.2, 2.7, 2.7 | 5.6, 5.0, 4.6 |
| Recorders' CPU, ms a request | 2.3, 1.9, 2.0 | 4.0, 3.6, 3.2 |
| Log, B a message | 42, 42, 42 | -, 58, 57 |
| Cold history, s | 47, 54, refused | -, 30, 26 |
| First state, s | 2.3, 20.2, refused | -, 1.7, 2.2 |

The first run of 333659c ended because the load generator counted four wrong answers. No rerun of it finished: one failed for [a chunk that its plan lacked](lazy-windows.md), and one passed 92 s.

## The release, by turns with 0.5

The same size, seeds and machine, with `-for 70s -stories 0 -histories 2`. Each run was stopped at 260 s. That cut short the first of c1c52a2, and **all three of cf582b0 before their first history ended**.
A dash is a figure that was not reached, or not kept.

| | c1c52a2 | cf582b0 |
|---|---|---|
| Process-seconds exact, % | -, 48.6, 8.8 | 100, 100, 100 |
| Requests with their whole history, % | -, 48.7, 8.8 | 99.6, 99.9, 99.9 |
| Missing before a host's loss, s | -, 22.1, 25 | 1.55, 0.85, 1.46 |
| Added at p50, ms | 1.5, -, - | 1.3, -6.7, 2.1 |
| Added at p99, ms | 106, -, - | 0.03, -97, 12 |
| Added at p99 of the worst burst, ms | 2,260, -, - | -69, -96, 7.5 |
| Unanswered under faults, % | 0.68, 2.98, 0.48 | 0.67, 2.98, 0.48 |
| Agents' CPU, ms a request | 2.6, 2.9, 2.7 | 2.3, 2.3, 2.1 |
| Recorders' CPU, ms a request | 1.9, 2.1, 1.9 | 1.0, 1.0, 1.0 |
| Recorders' disks, kB a process-second | 169, 171, 176 | 216, 207, 216 |
| Agents' disks at the end, MB a process | 0.9, 0.8, 0.8 | 20, 20, 21 |
| Log, B a message | -, 41, 41 | 59, 60, 58 |
| Replay's CPU, µs a message | -, 344, 365 | 302, 294, 302 |
| Cold history, s | -, refused, 35 | -, -, - |

No run had a wrong answer. The latencies rest on 20 s each, and the second run's stock fleet had twice the usual p50, so the negative ones show no gain.

## With too few cores

Those four answers were not kept, so the same fleet and seed were run for 80 s on fewer cores, stock and recorded by turns (f760321; `examples/production` under `taskset`). Agents and recorders share those cores.

| Unanswered, % of 69,000 requests | 18 cores | 15 | 12 |
|---|---|---|---|
| Stock | 0.8 | 0.8 | 38 |
| Recorded | 80 | 75 | 83 |

No run had a wrong answer. Nor did a stock fleet of 30 under 265 kills, or a recorded one under 69.
Twice nginx logged that a backend cancelled a stream whose reply it had begun to pass on. grpc-go reports the reset that follows as `Internal`, which the generator counts as wrong. That is the likeliest cause, and it is not proved. The generator's error now quotes an example.

The table is the worse finding: recording can push a fleet that has little CPU to spare into a storm of retries. Its 48 agents and 9 recorders take about seven cores, going by the figures above.
No process turned its recording down when its host had no CPU left. Hosts now [shed it](shedding.md).

## Harder shapes

`-shapes` adds a request that fans out, a process with 20,000 messages a second and its caller, and large heaps. All three are ordinary desks with other flags, so the load checks their answers as it does the rest.
They are off by default, so that figures stay comparable. `-sidecars` passes every call through a proxy, and has not been run.

One run, at 734b9efd with `-shapes`, had 24 processes and 30 s of faults on a crowded machine. It had no wrong answer. Only 89% of process time was exact, and the history of a wide request took 74 s and 8.6 GB.

## What it found

On its first run, a history that widened its window listed 11 events twice, a millisecond apart. That is fixed.

## Traps, and what is left

- Below 16 processes, Larkspur has one pricing process for all three regions. On a starved machine, a recorded fleet of 15 stopped answering quotes for the rest of its run, while its desks went on serving. It looked like a storm of retries; stock Go was not tried that long.
- A request counts as whole if a replay prints its line at every hop. Only the few stories get a real `history`.
- Stories are the best-recorded double bookings, so the waits are each release's best case.
- The handlers do a fixed amount of work, which was not calibrated. In one recorded run on a busy machine, they took about 1.6 times their nominal CPU.
- nginx never chooses among replicas, and the stores and proxies never fail.
- A rerun on the fixed build is not timed yet. It belongs in `investigate`, in `bench/production_waits.go`.

## Why a third of the requests went unanswered at full size

Stock Go left 31% unanswered too, and the first guess was machines that lost their cores to other tenants.
The database machine's samples show something else. It used 3 of its 8 cores when all was well, and nearly all of them during the whole of stock Go's turn, and for 90 s after the cut.

Once the database falls behind, every pool fills: 1,720 sessions, most of them waiting for a few lanes' rows. That lowers what it can take, and about 2,500 orders arrive each second.
`pgbench` sent the profile's statements in a closed loop, on 8 cores of a busy machine, once each:

| Sessions | Settings | Orders a second |
|---|---|---|
| 100 | | 16,300 |
| 1,700 | | 2,500 |
| 1,700 | `deadlock_timeout=30s` | 2,700 |
| 1,700 | `synchronous_commit=off` | 4,500 |
| 1,700 | both | 4,600 |
| 800 | both | 7,400 |

So a full set of pools could only just keep up, and retries kept it full. The pools are now sized by distance, for about 920 sessions, and commits do not wait for the disk. The deadlock checks were a wrong guess.
