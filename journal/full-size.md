# The production profile at full size

## The question

On one machine of 32 cores the profile stops at 240 processes, where agents and recorders already starve the services ([the profile](production-profile.md#with-too-few-cores)).
So nothing was known of 2,400 processes on 480 hosts: how much of their time is exact under the profile's faults, whether all that is called exact replays,
whether groups of recorders keep up, and whether the engineer's waits grow with the fleet. That needs some hundreds of cores, and so many machines.

## How to spread it

| Option | For | Against |
|---|---|---|
| `reprise up --machine`, as in [0.1's run](scale.md) | It existed | Hosts share an address, so there is no NAT and no host can vanish. No stock fleet. |
| Each host on a real machine | Nothing simulated | 480 machines, and something outside must deal the faults |
| One launcher that commands the others | No change to the faults | A service that runs commands as root |
| **Each machine runs its part of the same profile, and their routers exchange packets in UDP** | The addresses, NAT, delays and cuts are those of one machine, by the same code | Forwarding takes about 0.6 of a core for 40 processes |

Only the last was built. Each machine derives the layout and the faults from the flags. They share only a barrier that carries results, and their logs.
The audit became separate steps against a fleet that stays up, so a replay can be shared, and a newer command line can ask about an older recording.

Each machine has an nginx for its own hosts. One for each cluster would have passed 60,000 packets a second through one forwarder (estimated).

The replay is divided by time. Dividing it by process would have needed no logs from other machines, but `pull --process` also fetches every sender, which is the whole fleet.

## The rehearsal

It had a tenth of the size: 240 processes on six machines of 8 cores, and 130 s of faults.

- **The handlers' full work does not fit.** At `-compute 1` stock Go kept those machines 58 to 97% busy, so the whole fleet would need about 1,100 cores. Every later run has `-compute 0.25`, like the earlier ones at 240 processes.
- **Recording broke the fleet.** After a host was lost, [repeated tags flooded a link](bugs/N-repeated-tags-flood-a-link.md) and did not stop. With the same seed, 29.8% of requests went unanswered before the fix, and 0.64% after. Ten minutes of other changes lie between the two builds.
- While eight hosts were behind that full link, a `history` had not ended after four minutes. That was not explained. With the fix, two took 38 and 74 s.
- These machines set `arp_ignore`, so a router did not answer for an address on its loopback. It now has that address on each link.

## The trial

It had the full size for 130 s of faults, with the hosts on 66 machines (seed 1, about 31b6243d without load shedding or the faster `history`).

| | |
|---|---|
| p50 and p99 over 20 calm seconds, ms | stock 73 and 526; recorded 93 and 884 |
| p99 of the worst burst, ms | stock 500; recorded 630 |
| CPU, ms a request | stock 21.1; recorded 19.1, with 3.0 for agents and 1.9 for recorders |
| Unanswered under faults | 1.46% |
| `status`; `windows` | 9 to 36 s; 60 s |
| Cold `history`; first `state`; `trace` | 87 s and 2.7 GB; 1.7 s; 18 s |
| Scoped rerun | It fetched over 14 GB, and failed on a full disk after 152 s |
| A window of 26 s, with its run-up: `pull`, `check`, `replay` | 459, 86 and 634 s; exact, in 25 GB |

Three things changed after it.

- **Each look at the fleet fetched and verified a page of summaries from 36 recorders,** to learn the time of the first. That was 22% of the sealing recorder's CPU. It now asks for one. Only a fleet with groups paid this.
- **A scope grew with the fleet,** and [no longer does](scoped-reruns.md).
- **A window that starts 5 s into an epoch also fetches the epoch before,** since a pull looks back 5 s and checkpoints take 3. Such a pull took 665 s, and another was stopped after 20 minutes. The audit now starts its windows 10 s in.

## The run

The seed was 11. The fleet and the replays ran 15677955 with the change to listings above, and the engineer's command line was 855d9656.

Each window was pulled as soon as its minute had passed, by one of 21 machines outside the team. They reached the recorders through forwarded ports, so those pulls had no long links, and the recorders served them while they recorded.
The engineer asked after the load had ended, while the last windows were still being pulled. The two histories that were stopped ran on machines that also had idle hosts, at the same time as the rerun.

### Larkspur does not recover from a cut

17.2% of the requests went unanswered. `ap` booked nothing after its first cut from the database, at 55 s, and `eu` nothing after its own, at nine minutes.
The stock fleet fell into the same state from its cold start, with no fault: it left 19% unanswered, and 61 of its 64 remote booking processes booked almost nothing. So that run has no valid stock latency, and the trial's is quoted.
Its CPU was 19.5 ms a request, and the recorded services' 19.0. Recorded, p50 was 59 ms and p99 494, with every request answered.

The likely cause is the pool of 20 connections. Once orders queue for it, each gets a connection just before its deadline. pgx closes a connection whose query is cancelled, and opening another takes several long round trips.
PostgreSQL counted 158,712 sessions. A first guess, a convoy on the busy lane's row, was wrong: at most three statements were waiting whenever that was checked.
Whether stock Go recovers from a cut at this size was not run. Larkspur was not changed; a short timeout on taking a connection is the thing to try.

It also lowered the traffic. `check` counts a window's run-up, so the benchmark's "messages a second", 188,000, is too high. Taking each window as 68.5 s gives about 178,000 for the first nine minutes, and 151,000 after.

### What was not exact

Booking processes spent 1,038 process-seconds at the messages level and ledgers 95, most of them in the minutes with a cut. The desks that compute never did. Only the lost host's processes were ever missing. No host shed its recording.

### The replay

An epoch only just fits in 32 GB. The window in which `eu` was first cut off from the database was stopped for memory at 85%, and again with a smaller heap for the replayer. With swap, and a build whose memory guard allowed 8 GB more, it replayed exactly.
The benchmark counts any failed replay as a wrong answer, so its report has one. Without that window, 95.2% of sampled requests were whole.

Most of a pull is pairing. It reads every log several times, and its merge of clock readings and its sweep each run on one core.

### The waits

| | What it did |
|---|---|
| The history of 121 s | Its request lasted 65 s, across a cut, so its window had three epochs of 53 processes. |
| The others, of 22, 50 and 82 s | They took 82, 198 and 396 s of CPU. The last had two epochs of 30 processes. |
| With a paused host and a dead recorder | The request that had taken 50 s fetched 14 GB, which is about all of the fleet's logs for that time. Most likely the paused host's processes needed their senders, and those theirs. |
| With a time nine minutes early | It fetched 16 GB. Why it needed so much was not found. |
| The scoped rerun | It fetched 364 processes, among them all 96 clients of the database and all 96 gateways: 13 GB. After 376 s it filled the disk, while writing its scope. |
| The same again, at 2dbb9b6e, with those fetched and its output in memory | It ran the story, and then asked for more processes after 135 s. The recorders had been shut down by then. |

`status` took about a second in 56 calls of 143, when the sealing recorder's digest was under 4 s old. A turn takes about 3 s over these links, and sometimes 10. Later builds let a digest last longer, which was not measured at this size.

A child's peak memory, as the kernel reports it, includes its parent's. So every history seemed to take 3,770 MB, which was the benchmark's own. It now measures the machine's. Sampled from outside, one history's main process held 2.5 GB.

## What is left

- A history must not need the fleet when one host cannot be searched. It could answer from the others, and name that host.
- A rerun needs the store's other clients only for their statements, and fetches them whole.
- The 20 minutes were never pulled as one window, which would take about 155 GB.
- `explain` was not reached, and 0.5 was not run at this size.
