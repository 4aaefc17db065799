# Checkpoints of large heaps

The problem: a checkpoint was a fork, and a fork copies page tables while the process stands still. That took about 1 ms for a small service,
20 to 28 ms with a live heap of 256 MB, and the promise is 2 ms. A live heap of 1 GB is 2.2 GB resident, since Go lets as much garbage gather again.

## What the kernel charges

A throwaway C program, on 1 GB that had all been touched. It ran once or twice on each of a busy 32-core Intel virtual machine (Linux 6.18) and a quiet 4-core AMD one (7.3).

| | Intel | AMD |
|---|---|---|
| fork | 29 to 38 ms | 16 ms |
| A page's first write while the child lives | 3.1 to 3.5 µs | 11 µs |
| fork, with huge pages | 1.1 to 1.3 ms | 1.4 to 4.9 ms |
| the same, after one write to each | 5.5 ms | 10 ms |
| Gathering 2 MB into a huge page, median and worst | 5.2, 9.0 ms | 0.45, 4.6 ms |
| A page's first write, tracked by userfaultfd (`WP_ASYNC`) | 1.0 µs | 1.3 µs |
| tracked by `mprotect` and a signal | 11 µs | 13 µs |
| Finding 200 written pages (`PAGEMAP_SCAN`) | 0.5 to 1.0 ms | 0.4 to 0.5 ms |
| the same, passing over pages that do not exist | 0.8 to 1.1 ms | |
| Listing all pages, written or not | 1.6 to 1.9 ms | |
| Closing the userfaultfd | 26 ms | 18 ms |

## The options

| Option | Why not, or why |
|---|---|
| Copy ahead, with the kernel tracking writes | **Built, and chosen.** The stop is a scan and a few hundred pages, and it can be broken off. |
| Gather huge pages, then fork | **Built** (a3634f9). Much less code, and needs no call that a container forbids. But a fork cannot be broken off, its cost depends on what the host's free memory allows, and it missed at 1 GB. |
| Copy ahead, tracking by signals | Not built. It works anywhere and needs no scan, but each first write costs ten times as much, and the request that follows a round would pay for all of its own. |
| A replica that follows the log, and is checkpointed instead | Not built. It doubles memory for good, and after a hole it needs the very fork that it was to avoid. |
| Fork the heap in pieces | Not built. The pieces are of different instants, so it needs write tracking too. |

The three ways were run by turns, three times each, at that commit: `REPRISE_PAUSE_MS=2`, `huge` or `fork`, and `bench checkpoints -heap N`. One desk served
1,000 calls a second on a 4-core AMD virtual machine that it shared with its agent, three recorders and the load. All 27 windows sealed and replayed.
"Longest" is over the process's whole life.

| Live heap | ms | Fork | Huge pages | Copy ahead |
|---|---|---|---|---|
| none | median stall | 0.48, 0.59, 0.64 | 0.42, 0.30, 0.37 | 0.17, 0.13, 0.12 |
| 256 MB | median stall | 22, 23, 22 | 1.5, 1.6, 1.4 | 0.37, 0.55, 0.45 |
| | longest | 23, 23, 22 | 1.8, 2.2, 1.6 | 0.40, 0.61, 0.87 |
| | a call at p99.9 | 13, 13, 13 | 6.8, 6.9, 8.1 | 6.7, 6.3, 9.2 |
| 1 GB | median stall | 49, 54, 48 | 2.9, 3.1, 2.1 | 1.2, 1.1, 1.2 |
| | longest | 81, 68, 52 | 5.5, 3.6, 2.2 | 1.2, **4.6**, 1.3 |
| | a call at p99.9 | 28, 30, 21 | 4.5, 5.5, 3.3 | 4.5, 4.1, 3.4 |
| | the desk's CPU, µs a call | 263, 216, 187 | 209, 265, 220 | 329, 296, 187 |

Callers could not tell the two better ways apart, and copying ahead probably costs more CPU, though the runs differ too much to say. It won because it alone keeps
the promise at 1 GB, and because it can give up. It is used for small heaps too, where it is three or four times as quick.

In a fleet of 1,200 (`bench fleet -processes 1200 -load 0.2 -stock=false -checkpoint-every 20s`), by turns against a build that only forks, each process's last checkpoint took a median of
0.16, 0.16 and 0.17 ms against 1.18, 0.56 and 0.55, and at most 4.8, 5.9 and 7.1 against 571, 12.6 and 28.3.

## How it works

1. When a checkpoint is due, the driver starts a **copier**: a thread that the Go runtime never hears of. It marks pages clean and then copies them
   to a **mirror**, a sparse file in the host folder. It does the same for those written meanwhile, until the rounds stop shrinking.
2. At its next question the process **catches** the rest: it finds the written pages, copies them aside, and commits the Checkpoint. It touches no file.
   After 1.5 ms, or 1,024 pages, it gives up and carries on, and the copier tries again, ever more seldom.
3. The copier puts those pages in the mirror, and names it. The agent reads it as the same stream that a fork's child writes.

The scan grows with the heap, and would use the whole budget at about 3 GB resident. So a process that is idle may go on scanning for as long as nothing is
waiting for it, which it checks every 1.5 ms; the stall is counted from the last such check. With a live heap of 2 GB (4.5 GB resident) it took 41 stops for 4 checkpoints,
none counted at over 1.52 ms, and the latest was 5 s late. A heap of that size that is never idle gets no checkpoints, and `reprise status` says so.

## What was nearly wrong

- **A page can change without a write.** The scavenger empties pages, and the quick scan is not sure to report those. A full listing at each stop costs too much (above).
  So the runtime counts its `mmap`, `munmap` and `madvise` calls, the copier lists pages when that count has moved, and a catch needs the count to have stood since.
  With the count of `madvise` taken out, the large-heap test still passed three times of three. The program `discards` was written for that, and failed three of three.
- **Tracking cannot be turned off cheaply**, since closing it walks every page under a lock that faults wait for. It stays on; a page costs its 1 µs once an epoch.
- **A seccomp filter may kill** a process for asking. Where there is a filter, a child asks first.
- **Two fault tests stopped testing.** They killed and paused a checkpoint's child, and went on passing when there was none. Half of those services now fork.
- The catch at first renamed the mirror. With 300 processes on 4 cores, stalls reached 220 ms; the folder's lock is shared by all of them, so the renaming
  was moved to the copier. That load was not run again, and how much of it was the lock is not known.

## Wrong guesses

- That huge pages would do. A first measurement had 0.6 ms at 512 MB, on a heap that nothing was writing.
- That tracking would give incremental images for nothing. We expect a collection to write marks into much of the heap, and the agent already stores only what differs,
  without trusting a chain of earlier images to have arrived. So a mirror is whole, and is made afresh each time.
- That the 4.6 ms was the new thread running first on the service's core. Helpers are now born as `SCHED_BATCH`, and starting one has since taken 0.26 ms at most,
  but outliers remain. In runs where every later stop was seen, they were the process's first checkpoint: a fork, before any of the service's code has run.

## What is left

- The stall is by the wall clock. In a fleet, the longest of many is about 1 ms on a host with idle cores and up to 36 on a crowded one ([the figures](measurements-0.1.md#checkpoints)), against a median of 0.2. We take that to be
  waiting for a core while a whole host tidies and copies within a twentieth of an epoch, but have not shown it.
- A mirror is as large as the process. Under a cgroup's limit [the agent allocates it](bugs/N-checkpoint-exceeds-cgroup.md), so none is made while the agent is away.
- A kill in the few ms between a catch and the naming of its image loses that checkpoint, which a fork's child would have survived. The segment before runs on.
