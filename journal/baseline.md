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

A run of 10 s has ten requests beyond its p99.9, so that row is noisy. [Performance](../docs/performance.md) has longer runs, other sizes, and why each miss is one.

## Where to dig first

1. **The share of 20-minute windows.** One of three was lost to a ring that overflowed while its agent was paused ([performance](../docs/performance.md)). A
   record takes about 50 bytes in the ring and 2 in a chunk, so a denser or larger ring would ride out much more. The burst itself came of a bug in the stand-in's links, since fixed; the hour needs running again.
1. **Large heaps.** A fork stops a 256 MB process for 20 to 28 ms, and that breaks the one promise that is always meant to hold. A checkpoint's child
   already is a whole copy of the process with a tape driver in it. If it lived on and followed the ring, it could write every later image, and the
   service would fork only at birth, while it is small. That costs twice the memory, and is not built.
1. **Checkpoints are four fifths of what is stored**, and compressing them is the agent's largest cost. Cutting them finer does not help
   ([log-format.md](log-format.md)): a small heap is mostly new garbage each time. Leaving out free spans would, but then state no longer means every byte.
1. **Replay hands over once a message**, with cold caches ([replay-speed.md](replay-speed.md)), and a rerun once an event ([rerun.md](rerun.md)).
