# What agents and recorders cost

## The problem

On the production profile, agents took about 4,300 µs a request and recorders 2,400, where 0.5 took 2,700 and 2,000.
Go's own profiles had looked flat. `perf` also shows the kernel and the runtime's own threads, and there the largest part of a lightly loaded node was waking threads.

| Share of an idle node's CPU, % | Agent | Recorder |
|---|---|---|
| The runtime's monitor thread, which sleeps for 20 µs at a time while any goroutine runs | 18 | 18 |
| The scheduler, looking for work and parking | 11 | 18 |
| net/http, outside handlers | 6 | 14 |

## What each change gained

Five builds ran at once, each with the changes above it: `bench cost -processes 20 -hosts 6 -compute 0.02 -checkpoint-every 30s -idle 30s -busy 30s`.
The machine had about ten runnable threads for each core, so only the ratios mean much. The first run had only three builds. In the second, each fleet left 1,000 to 1,400 requests unanswered.

| | Idle agent, % of a core | Nine idle recorders, % | Agents, µs a request | Recorders, µs a request |
|---|---|---|---|---|
| Before | 2.74, 2.67 | 76, 61 | 5,244, 6,908 | 11,009, 10,188 |
| GOMAXPROCS follows the load, and timers have 1 ms of slack (`threads`) | 2.29, 2.53 | 61, 61 | 4,743, 6,448 | 9,445, 10,601 |
| Nodes' calls leave HTTP (`store/framed`) | 1.99, 2.16 | 43, 42 | 4,563, 6,297 | 6,646, 7,594 |
| The periodic checks make fewer system calls | 1.86 | 44 | 5,718 | 6,828 |
| Logs and frames are made in reused memory | 1.78 | 43 | 5,193 | 7,063 |

The first change gave recorders nothing in the second run. A node whose timers are late takes all its threads back, which may be why.
With the last, the garbage collector went from 7.5% of a busy agent to 1.8%.

**One stream or several.** One multiplexed connection to a recorder needs a reading goroutine, flow control, and a rule that keeps a log from waiting behind a checkpoint. A pool of connections, with one call at a time on each, needs none of those, and wakes fewer goroutines.
An agent so keeps several connections to each recorder. Changes to the roster stay on HTTP, which tells a handler that its caller has gone.

Three more changes were counted, and not timed.

- **Receipts.** With `faults: true`, a host posts its untagged flows whenever they change. On the production profile that was 1 to 3 kB, in a quarter to a half of all seconds. Each of nine recorders heard each receipt from all eight others.
  In a cluster of over 8 hosts, most now go only to the host's own three recorders, and `fault apply` asks every group for them. Posting less often would have been simpler, but the command would then judge a fault by old flows.
- **Listings** opened a pack for each label, which was a third of their time.
- **Strays' connections.** A flush listed their locks four times, each after waiting for a check that did the same. Beside 270 such locks, agents that had 6% of a core each sealed nothing for three minutes. A flush now lists them once, and after a listing of over 0.1 s the checks leave it to the flushes for a while.

## What did not pay

| Tried | Result |
|---|---|
| Other codecs for the cache, on 7,364 messages of 7.9 kB of frame each | s2 takes 10.3 µs and 2,326 B a message. In blocks of 256 kB it takes 9.1 µs and 2,381 B; MinLZ 11.7 µs and 2,217 B. Each body is in the cache at both ends, and compresses to about 1.05 kB, so 1.2 kB needs [the sent copy dropped](payload-cache.md#costs). |
| Stronger zstd for stored payloads, or one stream for a whole minute | Both together save 2.4% of the inputs from outside. Those are 61 B a message in plain Larkspur, and the log is 24. So 20 minutes take 18 GB before any checkpoint, and **16 GB cannot be reached**. |
| Remembering other machines' listeners while their folder's date is unchanged | It would be wrong: a service that takes over an address rewrites its entry in place. |
| Sleeping while the host is idle | Not built. The kernel tells nobody of a new lock, so claims must be polled, and the exchanges with a recorder bound the clocks. A slower poll misses more strays, and fewer exchanges widen every interval. |

## Why no detector was deleted

Closed membership makes a peer on another machine unknown. A program on an enrolled machine is still outside by default, so only these tell a database from a service that was meant to be recorded.
This table is reasoned from the code. A trial that turned each off in turn was not finished.

| Detector | What only it sees |
|---|---|
| Claims | A living process with no ring |
| The two notes in the host folder | One that came and went while the agent was down |
| Notes in `/dev/shm` | The same, if it cannot reach the host folder |
| Successors' claims and notes | A child that takes over from a recorded parent |
| Claims on addresses, with their datagrams and notes | A service with a wrong host folder, in the agent's network namespace |
| Claims on connections | The same, in another namespace |

The last two could go if local peers were unknown until an operator named them. Every database on a host would then keep time unsealed at first.

## Figures

63071ebf took turns with 0.5 (c1c52a2) three times, on a 32-core AMD EPYC virtual machine. In each turn six benchmarks ran at once, and kept about two thirds of it busy.

| | Target | 0.5 | Now |
|---|---|---|---|
| `bench message-cost`: 120 processes of plain Larkspur | | | |
| Services, agents and recorders, over OpenTelemetry | 0.5 | 0.72, 0.70, 0.69 | 0.66, 0.66, 0.68 |
| Services, µs a message | | 386, 380, 389 | 410, 401, 413 |
| Agents without the cache | 20 | 50, 45, 44 | 27, 27, 28 |
| Agents with the cache | 40 | | 48, 47, 50 |
| Nine recorders | 8 | 73, 69, 70 | 31, 31, 34 |
| `bench message-cost -kill -processes 60 -for 45s`: the worst of 20 to 28 lags, s | 5 | 4.8, 4.1, 4.5 | 4.9, 5.1, 5.9 |
| `bench cost -busy 0`, with 3 hosts and with 30 | | | |
| An idle agent, % of a core | 0.3 | 2.5, 2.5, 2.5 | 1.4, 1.3, 1.5 |
| What an idle host adds to its recorders | 0.2 | 1.6, 1.6, 1.6 | 0.61, 0.59, 0.66 |
| `bench cost -processes 100 -hosts 20 -compute 0.1 -idle 0` | | | |
| Agents, µs a request | | 2,961, 3,180, 2,953 | 2,376, 2,324, 2,918 |
| Recorders, µs a request | | 2,700, 2,919, 2,923 | 1,643, 1,564, 1,796 |
| Unanswered requests | | 951, 3,327, 1,959 | 0, 0, 1,599 |

**Every target there is missed.** The services alone are 0.55 of OpenTelemetry, so no work on the nodes can reach 0.5. Messages are counted at Larkspur's nominal 75 a second for each process.
At that size the recorders' cost is nearly all fixed: etcd, manifests, and exchanges among themselves. A lag includes the time that `status` takes over the long links, and a killed recorder was back after a second.

These next hosts are synthetic, and ship real chunks to real recorders, whose data is in memory: `bench status -hosts 300 -processes 8 -for 24s -archive 50ms`. They stand for 2,400 processes and 180,000 messages a second. 0.5 was not run.
The chunks come from a fleet's first 15 s, so their size varies with whether that had a checkpoint. These hosts post no notices and no reports.

| | 300 hosts |
|---|---|
| One copy, MB/s | 18, 57, 19 |
| Recorders, % of a core for each host | 0.84, 0.91, 0.79 |
| The same in µs a message (target 8) | 14, 15, 13 |
| Seal lag, median and worst, s | 3.8 and 4.2; 3.8 and 4.1; 3.9 and 4.5 |
| The worst with the sealing recorder killed for good (target 5) | 5.9, 5.9, 6.8 |
| `status`, s | 0.23, 0.21, 0.21 |
| The archive's lag, median, s; it had no gap | 6.7, 6.7, 6.4 |

With 3,000 hosts, the one process that plays them all ran out of its 20,000 descriptors, three times.
So 701f06f2 ran 24,000 processes on fewer hosts, with two groups in each cluster: `bench status -hosts 1600 -processes 15 -groups 2 -for 22s -archive 50ms`. A message cost less than above, and the lag was longer, which misses that target.

| | 1,600 hosts |
|---|---|
| One copy, MB/s | 163, 351, 177 |
| Recorders, µs a message | 9.9, 9.6, 8.1 |
| Seal lag, median and worst, s | 7.1 and 9.8; 8.0 and 11; 5.3 and 6.4 |
| `status`, s | 0.57, 0.72, 0.30 |
| The archive's lag, median, s; it had no gap | 14, 10, 8.3 |

With only the two idle fleets on that machine, the same commit's idle agent took 0.74, 0.72 and 0.74% of a core, and an idle host added 0.50, 0.45 and 0.45% to its recorders. 0.5 was not run so.

## A plan for 10,000 hosts

This is on paper. Hosts are like those above, in three clusters: 80,000 processes, and 6 million messages a second at 153 B each.

| What grows with the hosts | At 10,000 | So |
|---|---|---|
| An agent | 3% of a core, and 1.4 MB/s of cache | No change |
| Recorders' CPU | 85 cores | 10 groups in each cluster: 90 recorders, each with 333 hosts and one core busy |
| Sealed bytes | 0.9 GB/s; 31 MB/s on each recorder | 8 TB each for 72 hours, or 0.7 TB for 6 hours and an archive |
| Syncs | Up to 670 a second on each recorder | Concurrent calls share them |

More groups do not help with the rest. In order of need:

1. **One recorder judges the whole fleet** at every cut, and would parse 10,000 summaries a second. Each group must judge its own hosts, and publish only its frontier and what it needs of the others. Watermarks must be found for each group likewise.
2. **`pull` and `windows` read every summary** of their time: 12 million for 20 minutes. They need those groups' stored verdicts.
3. **Every agent keeps a file for each listener,** and rereads them every 15 s: 80,000 files, and about a tenth of a core. A service should ask its agent when it dials.
4. **Every cut stores the whole roster,** 1.4 MB. A manifest should name the roster by its hash.
5. **Each recorder hears each notice from all its peers,** and each agent hears of every listener. Notices should pass along a tree.
