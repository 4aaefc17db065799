# The measurements of 0.8

These are the single runs behind [the manual's figures](../docs/performance.md). Those under load are in [under-load.md](under-load.md), and those of reruns in [prepared-stories.md](prepared-stories.md).

## On workers

`bench workers -checkpoint-every 20s -epochs 3` replays one opened window of 60 processes on pools of two-core [workers](../docs/workers.md), and holds each verdict against a pull's.
These are three recordings, on 16 cores of a quiet AMD EPYC of 32. `bench wait` ran on 12 of the others. Release 0.7 has no workers.

| Worker cores | 2 | 4 | 8 | 16 |
|---|---|---|---|---|
| The tasks, s | 16.1, 16.7, 16.8 | 7.8, 9.1, 7.7 | 4.4, 5.0, 4.4 | 3.3, 3.4, 3.1 |
| as a share of linear, % | 100 | 104, 91, 109 | 93, **84**, 95 | **62, 61, 68** |
| The whole command, s | 18.0, 18.7, 18.8 | 9.1, 10.7, 8.8 | 5.5, 6.2, 5.7 | 4.5, 4.8, 4.4 |
| CPU, s | 29, 29, 30 | 27, 32, 27 | 29, 34, 30 | 38, 40, 36 |
| of which outside the services' code, % | **42, 42, 41** | **44, 43, 43** | **45, 45, 44** | **47, 46, 47** |

- **85% of linear: missed at 16 cores,** and in one run at 8. At 16 this window is under 2 s of work for each core, and the fleet's nodes share those cores.
- **Under 20% of the CPU outside the services' code: missed.** Plain Larkspur computes little. On the production profile, at 300 processes on six workers of 8 cores, one run had 21% of 1,236 s.
- **Under 1% of the window reaches the command: just missed,** with 1.03, 0.98 and 1.04%. On the production profile, one `check` of a window of 414 MB read 0.1%.
- With every result stored, the tasks took 31 to 44 ms. With one of eight workers killed and one paused, they took 2.6, 3.7 and 3.4 s; the others had kept their chunks.

On six machines of 8 cores, 4 minutes of the production profile at 300 processes took 60 s to `check` and then 79 s to `replay --logs`, in one run. [The design, and its estimates for full size](whole-windows.md).

## From a folder

`bench wait -processes 60 -checkpoint-every 10s -epochs 6 -runs 1 -link 1000 -rows pull,link,memory`, on 12 cores of that machine, in three turns with release 0.7. The windows had 74 to 87 MB.
Only this release's turns had other benchmarks on the other cores.

| | 0.7 | Now |
|---|---|---|
| `pull`, s | 3.9, 4.0, 4.1 | 3.3, 3.3, 3.3 |
| its CPU, s | 5.7, 5.8, 6.0 | 3.7, 3.7, 4.2 |
| as a share of 1 Gbit/s, % (target 80) | 19, 20, 19 | **22, 24, 21** |
| Peak MB for half the window, and for all: `pull` | 205 to 212; 238 to 265 | 196 to 220; 338 to 387 |
| `check` | 267 to 294; 473 to 498 | 196 to 214; 301 to 321 |
| `replay` | 203 to 220; 264 to 283 | 450 to 512; 500 to 603 |

So small a pull is mostly round trips, and says little of the link. With no workers it orders the window too, at about 50 ms of CPU for each MB, so two cores cannot fill 1 Gbit/s.
A replay's peak grew by 2 to 19% when the window doubled, but is twice that of 0.7, for a reason that is not known.

## A history on workers

These are three runs of `bench history -processes 12 -checkpoint-every 15s -compute 0.1 -workers 2 -paused 0 -histories 1`, with `-at-once 10 -failing 2` for 3430a196. Each ran beside one of 0.7 (101717a3).
Other work left 4 to 9 runnable threads for each core, so they are rough. No answer was wrong.

| | Target | 0.7, s | now, s | Ratio | |
|---|---|---|---|---|---|
| A verified history and its first `state` | 5 times as fast | 25, 27, 69 | 7.9, 14, 25 | 3.1, 2.0, 2.8 | **missed** |
| The same for a request of 100 calls | 5 times as fast | 51, 36, 49 | 6.5, 7.0, 39 | 7.8, 5.2, 1.3 | **missed** in one run |
| The slower of two, with a worker killed, a recorder dead and a host paused | Twice a healthy one, for 20 | | 20, 31, 19 | 2.9, 2.7, 0.9 | **missed** in two runs |
| The slowest of ten at once, beside a replay | Twice one | | 57, 35, 54 | 8.4, 3.0, 2.6 | **missed** |
| A fleet eight times the size | 1.5 times as long | | | | not shown |

A fourth run, in which 0.7 had no wide request to ask about, had ratios of 1.5 and 1.0 for the faults and the ten. The one history of 96 processes took 153 s, on a machine with 14 threads for each core.
On real machines, two histories of 300 processes under faults took 61 and 67 s. [The journal](history-in-tasks.md#results) says where that went.

## Opening and pulling a window

These are of the production profile with 30 processes, for 290 s under its faults: a window of 547 MB. Each is the median of three runs on a crowded machine, so it gives CPU and bytes and no waits.
`bench wait -rows open,pull,memory` measures the same on Larkspur.

| | The client's CPU, s | Received, MB |
|---|---|---|
| `open` | 0.2 | 0.5 |
| `pull`, with workers that have ordered that time before | 7.1 | 600 |
| `pull --local` | 22.2 | 592 |

At 2,400 processes, `open` of 20 minutes that have their plans takes 0.3 s of CPU and 2 MB, with a lost host. An epoch that lacks its plan takes a worker 20 core-seconds and 210 MB.
Those are of invented summaries, on one machine: `go test ./internal/store/catalog -run '^$' -bench FullSize -timeout 1h`.

So two cores can pull at 1 Gbit/s with workers, and at about 400 Mbit/s without. See [stored-plans.md](stored-plans.md) and [ordering.md](ordering.md).
