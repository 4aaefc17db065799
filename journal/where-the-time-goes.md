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

## The rehearsal

It was at d7869483, with 300 processes, four minutes of faults and six workers of 8 cores. All the process time was exact, 1.2% of the requests went unanswered, and the replay's output was the live one.
`open` took 7 s, `check` 60 s, `replay` 79 s, two histories 61 and 67 s, and their first `state` 11 and 2 s. Both reruns were stopped after 100 s.
**It did not show what then went wrong.** It had one group of recorders for 60 hosts, and no agent fell behind.

## The run

It was at 628628ec, with `-processes 2400 -groups 5 -workers 11 -compute 0.25 -for 20m`. The hosts and workers had 54 machines of 8 cores, as before. Each of the 45 recorders had a machine of 2 cores and 8 GB. Each figure is of one run.

**The main job did not finish, and the load was stopped after 11 minutes.**

In the third minute, after the first cut between `eu` and `ap`, the seal was three minutes old. Only each cluster's main group judges and plans, and those nine recorders had full cores and up to 7.7 GB.
Those of `eu` and `ap` missed manifests, and fenced hosts that were alive. Each fence asked other hosts to upload their caches. The other 36 recorders were half idle.
Sealing caught up within two minutes of the load's end. The disks would probably not have held 20 minutes either: one had 10 GB left of 24.

All but the first two rows below came after that, on an idle fleet. Before the second `open`, the nine recorders were restarted on a build with a memory limit of 5 GiB, and with no planning outside `us`.

| Step | Took | The limit, and how it is counted | Target for 20 minutes |
|---|---|---|---|
| `status`, under load | 452 s | 0.4 s: three round trips to the farthest cluster | |
| A history in the fourth minute | **Stopped after 200 s,** with its hits listed at 62 s | | 15 s |
| `open` of ten minutes | **Stopped after 202 s, and again after 136 s** | 0.4 s, as above | 3 s, 20 MB |
| `open` of the first 75 s, with no stored plan | 81 s; its bytes were not measured apart | 0.4 s | 3 s, 20 MB |
| A history in that time: listed; verified | 8 s; 136 s. It agreed with the live logs. | 4 s (estimated); 2 s: 2.7 million events at 30 µs, over some 40 processes | 5 s; 15 s |
| Its first `state` | 2.0 s, and right | 0.5 s (estimated) | 2 s |
| `trace` | 11 s | | |
| A story's first rerun; a later one | 207 s; 56 s. **Both were inconclusive:** the story may have needed a process that was not run. | 1.5 s a run (estimated) | 20 s; 5 s |
| `check` and `replay` of those 75 s | **Stopped after 270 s,** before any segment was replayed | 40 s: a sixteenth of 5,400 million events at 30 µs, on 264 cores | 8 minutes |
| `explain`; the confirmation with all the traffic | Not reached; refused at this size | | 45 s; 5 minutes |

There was one story, so nothing is known of the slowest 1%. The history, the reruns and `open` partly ran beside each other, and beside `check`.

### The phases of `check` and `replay`

The shares are of the cores of the 33 workers' machines, sampled as before. About 7% is their idle fleet, and the one rerun.

| Phase | From, s | Ended | Computing | Sending | On disk | Stolen | Waiting |
|---|---|---|---|---|---|---|---|
| One worker plans, from summaries | 0 | 87 | 7% | 2% | 0% | 4% | 87% |
| Workers survey the logs | 87 | about 160 | 28% | 6% | 0% | 11% | 55% |
| One worker pairs a slice | 160 | stopped at 265 | 9% | 2% | 0% | 6% | 84% |

Two of the three phases were one machine's, so they have no half and no 90%: they are all tail. The survey's tasks were not timed one by one.
The last worker held 20 GB, had 3 of its 8 cores stolen, and was in `pairing.propose` when it was stopped. The others held 3 to 12 GB each, and waited for it.

### Closing cuts

Most stacks of the busy workers, and one of a recorder, were in `closer.close`, which there was nested 76 deep. A client was built to count:

| Span | Summaries read | One `blockUnclosed` | How often |
|---|---|---|---|
| 40 s across the first cut | 75,000, or 194 MB | 5 provers, 0.3 to 1.2 s | 12 times in a minute, each after a probe had parsed more of the whole fleet's summaries |
| 50 s with fenced hosts | 86,000, or 258 MB | **476 provers, 61 s** | Once, before it was stopped |

A cut is tried again at each host's first promise, and each try searches the graph of every recorder. The invented summaries that `open` was measured on have no cut and no host that lags, so they took 0.14 s.
That this also began the recorders' overload is likely, and not proved: they were not profiled until after their restart.

### The rerun

Of its 207 s, 17 fetched 1.4 GB. Then 90 s passed in silence, recovering PostgreSQL took 45 s, and four runs at once took 56 s.

### The recording

Stock Go left 6% of the requests unanswered in 15 calm seconds, and the recorded fleet 12%. Seven of the 54 machines had 2.4 to 4 cores stolen. So [the database's pools](production-profile.md#why-a-third-of-the-requests-went-unanswered-at-full-size) were probably most of the earlier 31%, and **there is still no valid comparison with stock Go.**
Under faults 40% went unanswered; why is not known. The share of exact time was not measured.

### Mistakes

`status` was asked in the foreground with no limit, and so seven minutes of the fleet went by unwatched. The main groups needed larger machines than the others, and the rehearsal's layout hid that.

## What stands in the way now

1. **Closing a cut beside lagging or fenced hosts,** and the probes that parse every summary again. Every command waits for that, and so do the recorders.
2. **Judging must never starve a recorder.** Spread it over all groups, and bound its memory.
3. **Pairing a slice is one task of minutes and 20 GB,** and a replay with no stored plan waits for it.
4. **A rerun's stores take 135 s,** its runs are long, and its scope lacked a process.

# The third run

## The question

Do recorders now keep up through cuts and a lost host for all 20 minutes, with 480 hosts? If so, how long do `open`, a history, a rerun and the whole replay take on that window?
One machine can show the first only for invented summaries, and cannot hold the window. The run is the last that the budget allows, so a rehearsal with 300 processes first checks the build, with two groups of recorders.

## The rehearsal

It was at 1956e38f, with 200 s of faults and six workers of 8 cores. Of the requests, 0.6% went unanswered, and with no faults recording added nothing to the median or to p99.
`open` took 4.9 s, `replay` 89 s and `check` 53 s, for 107 million events, and the output was the live one. Three histories took 24, 25 and 46 s. Of three reruns, one was refused for a process that was not exact, one failed for a library that the machines lacked, and one was stopped after 90 s.

## The run

It was at 1723177d, with `-processes 2400 -groups 7 -workers 18 -compute 0.25 -for 20m`. The hosts had 54 machines of 8 cores, each with a worker, which makes **432 worker cores and not 256.** The main groups and the sealer had 4 cores each, and the other 53 recorders 2. Each figure is of one run.

**All 20 minutes were recorded and opened as one window, and 99.98% of their events replayed exactly. The replay did not finish, and no rerun did.**

| Step | Took | The limit, and how it is counted | Target |
|---|---|---|---|
| `status`, under load | 2 s | 0.4 s: three round trips to the farthest cluster | |
| `open` of 20 minutes, 36 s after their end | 269 s, since about ten epochs had no stored plan. Twelve minutes later another was stopped after 40 s. | 0.4 s | 3 s |
| `open` of 7, 4 and 3 minutes of those | 3.3, 2.1 and 2.2 s | 0.4 s | |
| Two histories under load | **Stopped after 240 and 94 s** | | 15 s |
| Five afterwards: listed | 7 to 11 s | 4 s (estimated) | 5 s |
| The same: verified | 57, 62, 84, 95 and 139 s. All agreed with the live logs. | Under 10 s, as in the first run | 15 s |
| Their first `state` | 3.2 to 5.0 s, and right | 0.5 s (estimated) | 2 s |
| Their reruns | **All five were stopped, after 5 to 8 minutes,** as was one `explain` | 1.5 s a run (estimated) | 20 s |
| `replay` | 99% in 412 s. **Stopped after 19 minutes,** with 43,774 segments exact and none diverged. | 149 s: 4,694 million events at 13.7 µs, on 432 cores | 8 minutes |
| `check` of three minutes | **Stopped after 155 s,** in its one slice | | |

The histories and reruns ran beside the replay and each other, so none is a figure of an idle fleet. The replay's output is written at its end, so it was **not held against the live logs.** The waits at 64, 128 and 256 cores were not measured.

### The replay's phases

While `open` waited, a replay of the first seven minutes was begun, and the whole one reused its results. Times are from that start. The shares are of the 54 machines' cores, sampled as before. Machines finish together here, so the half and the 90% are of the events.

| Phase | From, s | Half | 90% | The last | Computing | Sending | On disk | Stolen | Waiting |
|---|---|---|---|---|---|---|---|---|---|
| `open` judges the epochs with no plan (shares until a history began) | -141 | | | 129 | 10% | 3% | 0% | 1% | 87% |
| Workers replay what the caches serve (shares up to the 90%) | 0 | 224 | 352 | 454 | 75% | 5% | 0% | 2% | 18% |
| The last 1.5 million events | 454 | | | stopped | 25% | 4% | 0% | 2% | 69% |

- **The bulk is near its limit.** At its best it made 20 million events a second, or 21 µs of a core each, with the fetching.
- **The tail is a few tasks, each of one machine.** One needed 296 processes to replay together, in 19.6 GB. It first showed in the epochs around the lost host, whose cache was gone, so its senders must make its inputs again.
  A worker filled its folder, and two refused it for memory, each after over a minute of fetching, since their folders were in memory too. Most of that phase's computing was other commands'.
- The workers of `eu` were then restarted with folders on disk, and the replay was begun again. It reached the same place from stored results in three minutes, and five segments further. A worker of `us` was running 310 processes when the time ran out.
  **The command prints no progress during those tasks.** The machines of `eu` and `ap` were given up for the last two minutes.
- **`open` waited for the slowest epoch.** One took over four minutes on a worker, with 2.5 GB. On invented summaries the worst [takes 100 core-seconds](judging-in-trouble.md), so those still lack something.
  The recorders had mostly logged "some summaries may not have been listed", or a deadline. A link was cut for 30 s in every 120, and a judgement needs every cluster for about a minute. That this was why is not proved.

### The reruns

Each had 93 other clients of its stores, and up to 146,000 requests to one Redis. All five got as far as their runs, one only when it was asked again.

| Step | Fastest and slowest, s | What would remove it |
|---|---|---|
| Reading the other clients' statements | 12, 208 | One or two segments that no cache served were replayed with their senders, for up to 169 s and 2.5 GB. |
| Restoring PostgreSQL | Under 10, 43 | A waypoint that is kept ahead of the question |
| Rehearsing one Redis | Under 10, 287 | It made as few as 50 requests a second, each a round trip on a crowded worker. Pipeline those of different keys. |
| Bringing the copies to the change, for each run | Under 10, 118 | Do it once, and fork the copies. |
| **Widening the story,** which four did after their first runs | 207, for the one that ended | It repeats all the above. Choose the wider scope first, or add only the new processes. |

### The recording

| | |
|---|---|
| Exact, of the time of processes on hosts that were not lost | 99.989%. Fifteen spells at the messages level came to 82 process-seconds. Two processes have holes, of 69 and 165 s; their reasons were not kept. |
| Missing before the host's loss | 4.2 s |
| Stored, one copy | 231 GB |
| CPU, cores | services 158, agents 39, recorders 26; 399 in all |
| Unanswered, in 20 calm seconds | stock 1.7%, recorded 4.0%; the medians were 260 and 391 ms |
| Unanswered under faults | 39% of 10.5 million, and none wrongly |

**The recorders kept up with the hosts.** The main groups used about 2 cores and under 2 GB, where they had had 7.7, and the few hosts that they fenced had not been heard for two minutes.

**The profile's own network was the first bottleneck.** One goroutine reads each machine's packets, and its write to the tunnel runs the whole receiving path. On crowded machines its buffer of 32 MB filled, so round trips took 3 to 4 s and up to 13% of the packets were dropped.
That probably explains much of what went unanswered in every run, for stock Go too, so **there is still no valid comparison with stock Go.** In the fifth minute the forwarder was given a higher priority and `rps_cpus`, by hand. Its queues were then empty, and all but a few hosts caught up in a minute.

**Agents that yield then fell behind,** by up to six minutes on about ten machines that had no idle time, and the seal with them. For the last two minutes they were given the services' priority, by hand. All had caught up 36 s after the load's end.

Under load the workers had a low priority on those same machines. They missed their heartbeats, and one history was dealt to over six of them at once. Workers need cores of their own.

## What stands in the way now

1. **A segment that no cache serves** brings hundreds of senders into one task. Replay each sender alone, as its own task, and pass on its bytes. That is the replay's whole tail, and the worst step of a rerun.
2. **A rerun's Redis,** and its second preparation.
3. **An epoch with no stored plan** costs minutes, and plans are not stored while links keep being cut.
4. **`check`** still pairs minutes of the whole fleet on one worker.
5. The profile needs a forwarder that uses several cores, and a third more machines for its hosts.

# Before the fourth run

## What was mended in the profile

| What spoiled the third run | Now |
|---|---|
| One goroutine forwarded each machine's packets. | Eight lanes do, each with its own queue of the tunnel and its own socket. The kernel deals connections to them, so each stays in order. It has not been tried between real machines. |
| Workers shared the hosts' cores. | `-worker-computers` gives them machines of their own. |
| No service called from a timer, as real ones do. | Each asks one callee a second for its health. |
| A story through the lost host was a matter of luck: five processes log a double booking, on 480 hosts. | `-lose-host-of booking` chooses the victim, and `-lost-host` the story. |

## A rehearsal on one machine

The team had five members on loopback addresses, so it ran the code of the real run: one for the database, one for 18 recorders, two for 60 hosts with 300 processes, and one for three workers. `-traffic 0.25 -compute 0.05` gave 5,200 messages a second, for four minutes under faults, with two hosts lost.
Other work held the load at 300 to 780, and 82% of the requests went unanswered. So the times below say nothing of speed. It was at 1bafc112.

| Step | Outcome |
|---|---|
| `open`, 25 s after the end | 8.7 s |
| `replay`, of 33 million events | 83 s. **Its output equalled the live logs,** and all the time of hosts that were not lost was exact. |
| `check` | 57 s |
| A history through the lost host | 34 s, and right. Twenty of those were spent making that host's reads again. |
| `state`, `trace` | 3.8 s and 2.8 s, and right |
| Its rerun | **Stopped after four minutes.** The new timers widened its 26 processes to 63, 109 and 163, and all four stores were restored each time. |

So the timers alone would have stopped every rerun of the real run, and the old profile could not have shown it.

A second rehearsal was given up. At a load of 740 the stock fleet still answered every request, and the recorded one 7% of them. That is [the known overload](bugs/N-recording-overloads-a-busy-fleet.md), made worse by the services' retries.

## The rehearsal on a quiet machine

It was at 2d95634c, with the same five members: 600 processes on 120 hosts, 18 recorders, and three workers of 11 cores. `-traffic 0.18 -compute 0.05` gave 11,750 messages a second, a fifteenth of the full size. It recorded 150 s under faults, and lost two hosts that ran `booking`. Each figure is of one run, and all share 32 cores.

| Step | Outcome |
|---|---|
| 30 calm seconds, beside stock Go | Every request was answered. Recording added 2.7 ms to the median, and 5.8 ms at p99. |
| Under faults | 0.6% went unanswered. |
| `open`, 7 s after the end | 4.1 s. It listed 3.2% of the time as missing, nearly all for the host that was lost 5 s before the end. Opened again later, it lacked only the lost hosts. |
| `replay`; `check` | 50 s, and **equal to the live logs**; 38 s |
| A history while the load lasted | 12 s, and right |
| Eight more, two at a time | 11 to 30 s, and right |
| The first `state` | 1 to 2 s, and right |
| Their reruns | 20 to 96 s. **All eight were `inconclusive`,** though each delay must cure. |
| The same after two fixes, with no workers and three at a time | 33 to 88 s. **Four were `cured`,** for the story alone. |

The fixes were for [a control that called a left-out replica](bugs/N-a-control-calls-a-process-that-was-left-out.md), and [a health check that was taken for another](bugs/N-a-left-out-callers-request-is-taken-for-anothers.md). The other four rest on these guesses, none of which was followed up:

| Seconds into the faults | The guess |
|---|---|
| 55, as a link was cut | At a booking process, "a connection closed earlier than in the recording" |
| 80, during the cut | At a ledger, under TLS, "bytes were sent before the window and not read within it" |
| 92, just after it | At a ledger, a booking process's "connection had no tags" |
| 112 | A booking process sent 33 bytes through DNAT, "that the recording has no answer to" |

The busiest worker held 21 GB at its peak, over all of these; which task that was is not known. `explain`, a later rerun of one story, and a story through a lost host were not asked for here.

**What to expect at full size.** Reruns now end, and whether they give a verdict is the next question. Each widening prepares the stores again, and that grows with the fleet. A story widens because holding other requests back changes which replica its own picks, so giving it its recorded choices would save most of that time.

# A month, and ten times the fleet

These are on paper, from the third run at constant peak. The prices are assumed: $0.0425 for a core-hour, $0.08 for a GB-month of disk, $0.0225 of object storage, and $0.02 for a GB between zones.

| Item | Amount | Dollars a month |
|---|---|---|
| Two of the three copies cross zones | 1,000 TB | 20,000 |
| Recorders' disks, for the default 72 hours | 150 TB | 12,000 |
| Recorders' machines | 146 cores | 4,500 |
| Agents | 39 cores | 1,200 |
| Workers, for two hours a day | 256 cores | 650 |
| **In all** | | **38,000** |
| An archive of 30 days, if it is wanted | 500 TB | 11,000 |

So bytes are five sixths of the cost, and four fifths of those are payloads, by the rehearsal. That run had many retries; the rehearsal stored 29% less for each process.

At 24,000 processes, shipping and the bulk of a replay should only need ten times the groups and workers. Three things would not do:

- **Judging an epoch is one task,** of 15 to 100 core-seconds and up to 2.5 GB now. It must be done by group, with only each group's promises and crossing links joined.
- **One sealer, and one leader of a replay,** hold the whole fleet's plan. They need the same division, by cluster first. The client unwraps a key for every chunk, which would take 20 cores.
- **A store's other clients** grow with the fleet, so a rerun must choose them by key before it reads them.
