# Where the time goes, at full size

## The question

With workers, one machine shows the main job at 240 processes at most, and there the workers share their cores, their disk and a loopback link with the recorders.
It cannot show what 48,000 tasks do to one dealer, what the recorders' tunnels carry when 256 cores draw on them, or what three sites' round trips add to each wait.
So: with 2,400 processes in three sites, recorded for 20 minutes under the profile's faults, how long does each step take, and what do the machines wait for?

A rehearsal with 300 processes, at the same density, first checks that workers run across machines at all.

## The rehearsal

It had 300 processes on six machines of 8 cores, a worker on each, and 130 s of faults. The engineer had 4 cores.

| | Ordering on the client | Ordering on workers |
|---|---|---|
| `open` | 3.0 s, 18 MB; 4 s after the end, so with no stored plan | 0.8 s, 0.6 MB |
| `replay`, exact both times | 153 s, 1,214 MB | 91 s, 75 MB |
| of that, before the first segment | 103 s | 37 s |
| `check` | not run | 70 s, 88 MB |
| Cold `history` | 23, 119 and 160 s, on the client | 23, 93 and 43 s, on one worker |

The first `open` and `replay` are of an earlier recording, in which every booking process kept crashing, so it had about half the messages.
The rehearsal found two bugs that are fixed: that crash, in [a declaration of the shim](test-queue.md), and a rerun that refused a true declaration of a proxy, since one request had been late after a cut.

## The run

It was at 364a01d5, with `-processes 2400 -groups 4 -workers 11 -compute 0.25 -offload -for 240s`.
**The fleet had the full size, and the recording had 4 minutes and not 20.** The rehearsal had shown that some steps still grow with the window on one machine, so a longer run could only have failed more slowly.

| Machines | Cores each | Ran |
|---|---|---|
| 54 | 8 | 480 hosts and the customers; 33 of them also a worker, which makes 264 worker cores |
| 13 | 4 | 36 recorders, and Redis |
| 1 | 8 | PostgreSQL, and the engineer |

They were virtual machines with other tenants, and their packets passed two forwarders in user space. Each figure is of one run.

**The main job did not finish.**

| Step | Took | The limit, and how it is counted | Target for 20 minutes |
|---|---|---|---|
| `open` | 39, 76 and 39 s; 0.6 to 1.3 GB | 0.4 s: three round trips to the farthest cluster | 3 s, 20 MB |
| `history`: listed | 13 s | 4 s (estimated) | 5 s |
| `history`: verified | 278 s. Its 7 lines were those that were printed live. | Under 10 s: 7.8 million events at 13.7 µs are 107 core-seconds, in 70 processes that can run at once | 15 s |
| First `state` | 2.2 s, and right | 0.5 s from a kept image (estimated) | 2 s |
| `replay` | **Stopped after 13 minutes.** 80% of its events were replayed by 254 s, and it reported no divergence. | 56 s: 1,076 million events at 13.7 µs, on 264 cores | 8 minutes |
| A story's rerun, with `--local` | **Stopped after 3 minutes,** of which it had restored stores or searched for all but 30 s | 1.5 s a run (estimated) | 20 s |
| `check`, `explain` | Not reached | | |

The 13.7 µs are the services' own code for an event, in the rehearsal's replay. There was one history, so nothing is known of the slowest 1%. Another, begun while the lost host was still in the roster, was stopped after 5 minutes.

Two things spoil these figures. By mistake a second replay of the same time ran beside the first for its first 224 s, which about doubled the work of its first two phases. And the history, the third `open` and the rerun ran beside the replay's ordering.

### The replay's phases

Each machine's `/proc/stat` was sampled every 5 s. The shares are of the cores of the 33 workers' machines. Sending is the CPU of the forwarders; the kernel's part counts as computing.

| Phase | From, s | Half had finished | 90% | The last | Computing | Sending | On disk | Stolen | Waiting |
|---|---|---|---|---|---|---|---|---|---|
| The client plans, from summaries | 0 | | | 80 | 22% | 2% | 0% | 4% | 72% |
| Workers replay the inner segments | 80 | 236 | 251 | 256 | 74% | 4% | 0% | 3% | 18% |
| The client finishes cutting the ends | 255 | | | 303 | 3% | 2% | 0% | 1% | 94% |
| Workers order three slices | 303 | 612 | 785 | 785 | 16% | 2% | 0% | 3% | 79% |
| A fourth slice, and the segments at the ends | 785 | | | stopped | | | | | |

- **Workers mostly waited, for one machine.** Only 175 s of 790 used them all. In the first and third phases the client's 8 cores were over 80% busy.
  The first phase's 22% was not the replay's: machines with no worker had 18%, most likely the first history's scans.
- **The client fetched 8 GB,** in 100,000 chunks, while the inner segments ran. They are the logs that it reads to cut the window's ends.
- **Ordering is the long tail.** A slice is the whole fleet for a minute, on one worker. The three ended 179, 309 and 482 s into their phase, and the other workers had nothing of the replay to do.
- **The inner segments have almost no tail:** 5 s from 90% to the last. The last eleven were exactly the workers of `us`. Their recorders were also serving the client, which is the likely cause.
- The recorders sent 790 MB/s in that phase, and their machines were a quarter idle. They were half busy even when little was asked of them.

### Why `open` read summaries

A host vanished 25 s into the run. The profile's `hosts remove` ran on a machine that had half of its time stolen, and failed for three minutes, the last time with "no recorder answered within 4s". That ended this machine's faults, so no second host was lost.
The host was removed by hand, six minutes after the end. Four minutes later `open` still fetched 0.6 GB, so stored plans were absent or out of date. A recorder needs about a minute to plan an epoch of this size, and a removal outdates every head since the loss; that this was why is not proved.

### The recording

| | |
|---|---|
| Exact, of the time of processes on hosts that were not lost | 99.98%, by the window's gaps: 98 process-seconds were at the messages level |
| CPU, cores | services 155, agents 34, recorders 16; 31 were stolen |
| Unanswered, in 15 calm seconds | stock 31%; recorded 13% |
| Unanswered under faults | 34% of 2,092,300, and none wrongly |

**So there is still no valid comparison with stock Go.** Four of the 54 machines lost 2 to 3.7 cores to the hypervisor, and a request that passes some ten processes often meets one. That is the likely cause, and it is not proved.
Larkspur's pool now finishes its queries when the caller has gone. PostgreSQL had 1,729 idle sessions and three at work when it was looked at, but whether the fleet recovers from a cut cannot be told from this run.

**Agents that yield fell minutes behind.** Half a minute after the load had ended, `open` still waited for a dozen hosts or more, the worst two on one of those machines. Two minutes later they had caught up, and had lost nothing. Until then nearly every segment waited for them.

`windows` also called 55 s of the calm time `open`, seven minutes later, while `status` waited for nobody. That was not explained.

### The history

Hits came at 13 s. The task then said nothing for 70 s, and its fetching began again at 83, 95 and 176 s, so it was probably dealt again as a task with no progress. Each replay of its 70 processes took about 25 s, on one worker's 8 cores, and there were three.

## What stands in the way, in order

1. **Ordering a minute of the whole fleet is one task,** of 3 to 8 minutes, and a replay waits for it. Divide it by cluster or by host, or let a replay verify whole segments and need no order.
2. **The client plans and cuts,** with 1.3 GB of summaries and 8 GB of logs for 4 minutes. That belongs on workers, by epoch.
3. **Stored plans must survive a lost host,** before and after its removal, since every window has one.
4. **A history is one task.** It needs a task for each segment, and progress from its silent steps.
5. **A rerun restores and rehearses the whole database on the client.** Workers cannot start a scratch copy where `/proc` is masked. [Both have since been changed](reruns-at-full-size.md).
6. The next run needs machines that are not starved: measure stolen time in the stock phase, and replace the worst before recording. The profile should remove a lost host from its first member.

# The second run

## The question

Planning, cutting, ordering and a history's replays are now small tasks on workers, and the profile's database recovers from a cut.
Do the steps that never finished now finish, on all 20 minutes, and what do they wait for? One machine can show that only for invented summaries.
A rehearsal with 300 processes again comes first.
