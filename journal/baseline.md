# The baseline

Later versions are measured against **`ac9c4550f06e`**, tagged `baseline`. It is the first commit that was measured with the whole of the main job
in place: recording three clusters, sealing, replay, `find`, `state`, `rerun`, `diff`, live faults and `make demo`. If a clone lacks the tag,
`git tag baseline ac9c4550f06e` makes it again.

```sh
go run ./bench service -runs 1 -for 10s
go run ./bench fleet -processes 120 -runs 1
```

Both commands work at that commit, and their flags and the names of their figures do not change. These are three runs of each on a 32-core AMD EPYC
virtual machine that ran nothing else, alternating with the commit before it.

| One service, 1,000 RPCs a second | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| CPU an RPC, stock on one thread, µs | 220 | 230 | 221 | |
| recorded | 179 | 202 | 164 | |
| its collector, besides | 75 | 81 | 72 | |
| replay | 98 | 106 | 105 | |
| Recorded, over stock on one thread | 0.81 | 0.88 | 0.74 | at most 1.10 |
| Replay, over recorded | 0.55 | 0.52 | 0.64 | at most 0.25: **missed** |
| Checkpoint pause, longest, ms | 1.02 | 1.10 | 0.81 | under 1: **missed** in two |
| Log, B a message | 6.5 | 6.7 | 6.4 | |
| Latency p99, stock and recorded, ms | 2.5, 3.8 | 3.1, 3.5 | 2.6, 2.7 | at most 2 added |
| p99.9 | 5.5, 6.9 | 6.4, 6.4 | 4.9, 7.5 | at most 2 added: **missed** in one |

| 120 processes in three clusters, one epoch of 30 s | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| Services, agents and recorders, over a stock fleet on all cores | 0.63 | 0.63 | 0.63 | at most 1.10 |
| Checkpoint pause, median and longest, ms | 0.76, 2.4 | 0.75, 1.7 | 0.69, 1.5 | |
| Seal lag, longest, s | 1.9 | 1.9 | 2.1 | at most 10 |
| Tags, B a message | 11.5 | 11.5 | 11.4 | at most 16 |
| Log | 29.6 | 30.1 | 29.6 | at most 32 |
| Payloads | 92 | 93 | 87 | |
| Checkpoints | 490 | 504 | 484 | |
| `pull`, `check` and `replay`, s | 5.0, 0.3, 12.9 | 3.0, 0.3, 16.3 | 4.0, 0.3, 13.1 | |
| Replay's CPU, over live | 0.84 | 1.00 | 0.84 | at most 0.25: **missed** |

A run of 10 s has ten requests beyond its p99.9, so that row is noisy. The rest of this page is from the commits around it, and [performance](measurements-0.1.md) has the figures since.

## Where to dig first

1. **The share of 20-minute windows.** One of three was lost to a ring that overflowed while its agent was paused ([performance](measurements-0.1.md)). A
   record takes about 50 bytes in the ring and 2 in a chunk, so a denser or larger ring would ride out much more. The burst itself came of a bug in the stand-in's links, since fixed; the hour needs running again.
1. **Large heaps.** A fork stops a 256 MB process for 20 to 28 ms, and that breaks the one promise that is always meant to hold. A checkpoint's child
   already is a whole copy of the process with a tape driver in it. If it lived on and followed the ring, it could write every later image, and the
   service would fork only at birth, while it is small. That costs twice the memory, and is not built.
1. **Checkpoints are four fifths of what is stored**, and compressing them is the agent's largest cost. Cutting them finer does not help
   ([log-format.md](log-format.md)): a small heap is mostly new garbage each time. Leaving out free spans would, but then state no longer means every byte.
1. **Replay hands over once a message**, with cold caches ([replay-speed.md](replay-speed.md)), and a rerun once an event ([rerun.md](rerun.md)).

## Windows under faults

[The schedule](../bench/schedule.txt) kills, pauses or redeploys a service at least every 5 s, kills or pauses an agent or recorder at least
every 30 s, cuts a link for 30 s at least every 3 minutes, and empties one recorder's disk in each cluster. The run is divided into disjoint windows
of two epochs, here 3 s each. A window is exact if it pulls, checks and replays at the first try, and prints only what was printed live.

| `bench faults -checkpoint-every 3s` and | Commit | Strikes | Requests | Unanswered | Double bookings | Exact |
|---|---|---|---|---|---|---|
| `-windows 50` (120 processes) | f32b1bb | 113 | 130,974 | 1,650 | 1,207 | **50 of 50** |
| `-windows 40 -seed 2` (120 processes) | 3776557 | 84 | 104,406 | 356 | 747 | **40 of 40** |
| `-processes 12`, on a badly overloaded Intel machine | af5cd93 | 436 | 52,366 | 5,703 | 315 | **200 of 200** |

These four ran on a shared Intel machine at a load average of 100 and more, with their data on tmpfs, all at 2b7aa1e. For twelve minutes of the
second and the fourth, other work ran the machine out of memory.

| `bench faults` (120 processes) and | Strikes | Requests | Unanswered | Double bookings | Exact |
|---|---|---|---|---|---|
| `-windows 40 -load 0.5` | 148 | 87,611 | 750 | 1,049 | **40 of 40** |
| the same, `-seed 2` | 141 | 87,418 | 351 | 828 | **39 of 40** |
| the same, `-seed 3` | 144 | 86,780 | 243 | 731 | **40 of 40** |
| `-windows 3 -checkpoint-every 60s -epochs 20 -load 0.3`: one hour | 1,303 | 470,386 | 85,157 | 3,784 | **2 of 3** |

The short window that failed had sealed, and its replay was killed while the machine was out of memory. It counts.

The long window that failed was refused, with a hole of 5 s. A booking process had had its link to `eu` cut for 22 s when its peer there was killed, and its
agent had just been paused for 14 s. It then made about 150,000 events a second, some twenty times its average, and filled its 64 MB ring in ten seconds.
The cause was in the stand-in's links: the peer's reset reached the writer at once, while the reader waited behind held bytes, and gRPC retries without a
pause in that state. The same cut and kill at 12 processes gave up to 220,000 events a second, and under 6,000 once it was fixed
(`TestPeerKilledBehindACutCausesNoStorm`). Any process that busy would still fill its ring during such a pause.

Neighbouring windows are not independent, and the 210 come from five runs at three commits, not from one. The limit was disk: a checkpoint takes about 4 MB on a cluster's three recorders, so 200 windows at 120 processes take about 190 GB.
This schedule is gentler than the faults in [promises.md](../docs/promises.md), which found bugs in these same commits.

Requests go unanswered, and double bookings multiply, because of the faults: a cut link holds up every notice.

## One service

One gRPC desk, called from outside 1,000 times a second for 20 s, with a checkpoint every 5 s (f32b1bb). The last column is one run with `-heap 256` (3776557).

| | Run 1 | Run 2 | Run 3 | 256 MB heap |
|---|---|---|---|---|
| CPU an RPC, stock on all cores, µs | 444 | 415 | 418 | 334 |
| stock on one thread | 225 | 247 | 219 | 272 |
| recorded, with its checkpoints' writers | 190 | 174 | 177 | 263 |
| its collector, besides | 77 | 74 | 78 | 697 |
| replay | 93 | 82 | 89 | 1,168 |
| Checkpoint pause, median and longest, ms | 1.04, 1.14 | 0.98, 1.11 | 1.13, 1.26 | 20, 28 |
| Log, B a message | 8.1 | 7.9 | 7.9 | 9.0 |
| Payloads, B a message | 330 | 336 | 331 | 336 |

## A fleet

One epoch of 30 s, with 25 s of load. A request is about 20 messages. The 1,200 are at f32b1bb, the rest at 3776557.

| Processes | 12 | 120 | 12 | 120 | 1,200 |
|---|---|---|---|---|---|
| Messages a second for each | 75 | 75 | 15 | 15 | 15 |
| Messages in the window, thousands | 20, 21, 22 | 209, 205, 210 | 4 | 42 | 418 |
| Tags, B a message | 7.0, 7.0, 7.0 | 11.5, 11.5, 11.5 | 8.4 | 12.2 | 12.5 |
| Log | 31.8, 31.4, 32.4 | 33.5, 33.8, 33.2 | 56.4 | 45.2 | 49.6 |
| Payloads | 88, 78, 87 | 93, 91, 92 | 111 | 93 | 91 |
| Checkpoints | 535, 516, 534 | 493, 502, 497 | 1,670 | 1,672 | 1,659 |
| CPU a request, stock, ms | 11.8, 12.2, 11.8 | 15.5, 14.7, 13.6 | 12.0 | 14.9 | 15.0 |
| recorded services | 5.4, 5.8, 6.0 | 6.0, 5.7, 5.3 | 6.5 | 6.4 | 6.4 |
| agents | 2.9, 2.9, 3.1 | 1.5, 1.4, 1.3 | 11.7 | 4.5 | 4.9 |
| recorders | 13.0, 13.6, 13.2 | 2.0, 1.9, 1.8 | 62.6 | 8.4 | 2.7 |
| all three, over stock | 1.80, 1.82, 1.89 | 0.61, 0.62, 0.62 | 6.76 | 1.29 | 0.93 |
| Checkpoint pause, median, ms | 0.67, 0.79, 0.96 | 0.77, 0.72, 0.68 | 0.53 | 0.60 | 0.53 |
| longest | 1.6, 1.0, 1.7 | 2.2, 2.3, 2.1 | 0.8 | 1.4 | 15.4 |
| Seal lag, longest, s | 1.8, 1.8, 1.8 | 1.9, 1.9, 1.9 | 1.9 | 2.1 | 3.5 |
| Window, MB | 24, 24, 25 | 140, 140, 142 | 18 | 87 | 767 |
| `pull`, s | 5.1, 5.2, 5.2 | 4.0, 5.9, 3.9 | 5.1 | 4.8 | 8.6 |
| `check`, s | 0.1, 0.1, 0.1 | 0.3, 0.3, 0.3 | 0.1 | 0.2 | 0.7 |
| `replay`, s | 2.3, 2.5, 2.4 | 13.4, 12.8, 13.5 | 0.6 | 4.2 | 26.8 |
| Replay's CPU, over the services' live | 0.80, 0.77, 0.66 | 0.87, 0.87, 0.95 | 1.00 | 1.11 | 1.00 |

**Do not read 0.62x as free.** Each stock process has 32 cores and little to do, and one service above spent nearly twice as much that way as on one thread.
A recorded process gives that up. Agents and recorders add about 60% to the recorded services' CPU at 120 processes, and
nine recorders use about half a core however light the load. [A stock fleet held to one thread](measurements-0.1.md#beside-opentelemetry) is much cheaper.
