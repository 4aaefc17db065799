# A replay and a check that are dealt

## The problem

A replay of 20 minutes at full size is 23 core-hours. [Workers](workers.md) can share that, but their verdict must be the pulled window's in every digit, though no task sees the window.

The head start, the check and who plans have since [changed](whole-windows.md).

## The unit

| Option | Verdict |
|---|---|
| An epoch | It needs no cache, but 20 tasks cannot keep a dozen workers evenly busy, each needs the whole fleet's memory, and payloads would cross regions. It is what remains when the caches have expired. |
| A segment | The prototype's. But a log chunk holds several of a host's processes, so each task would fetch and unpack its neighbours' events too. |
| **A few segments of one host and epoch** | Chosen: about twelve tasks for each core, of 20,000 to 400,000 events. |

A result is stored for each segment, and not for each task. So the next engineer finds it with another window, and with another number of workers.
Its name is a hash of the segment's chunks, its last event and the image that closes it.

## What a task is sent

| Option | Verdict |
|---|---|
| The whole plan, once to each worker | At full size that is hundreds of megabytes for each of them, from the engineer's machine. |
| **An excerpt of its own segments** | Chosen. It leaves out each part's list of senders and its links, which a replay does not read. |

An excerpt is written as an ordinary window in a scratch folder, so the replay itself is unchanged. A window in memory would have spared a copy and a hash of each chunk. Reading those back was 2.7% of the CPU, and an epoch with no cache would not fit.
Binaries are left out, and loaded once for each worker.

## What a segment cannot decide alone

I listed every use that the replay makes of the window beyond the segment itself. There were five.

| It needs | So |
|---|---|
| The cut, and where the run-up ends | The plan's two ends are ordered first. |
| Whether it is its process's last, for the state's digest | A task gives the digest whenever no checkpoint follows, and the command drops it. |
| Its senders, if a frame is gone | It is run again with them. Those that share a sender are one task. |
| Whether a write that was flagged as unmade was read or confirmed | With fewer logs the answer can only be "unconfirmed" more often. So only that answer is checked again, with the logs that could change it. No such outcome is stored, since another window may end before the read. |
| That its readers got its bytes | [Their lists are compared](#senders-and-readers). |

A divergence is repeated on another machine. If that one is exact, the replay is exact: every write and the final memory matched, which no fault of the first machine can undo. The report still names the first worker and what it found.
Only the earliest is repeated at first, since a fleet that diverges everywhere would otherwise replay twice.

## A head start

On 11 machines and 300 processes, a replay of two minutes took 90 s. For the first 37 s two workers ordered the window's ends, and the other four were idle. At full size those slices are eight times as large.
So the segments that end well before the cut are dealt as soon as there is a plan. When the cut is known, that round is cancelled, and its outcomes are taken by their segments' hashes, as stored ones are.
Joining the two into one list would have spared the tasks that are cancelled, a few seconds each. It would also have put a plan that is not yet cut on the way to the verdict.

## Measurements

**One machine.** Larkspur at 30 processes, 45 s, 107,710 deliveries, on 32 cores at a load of 30 to 100. Go by the CPU times. Every run gave the pulled window's report.

| | CPU, s | The services' code, s |
|---|---|---|
| The pulled window | 15.9 | 9.9 |
| Six workers, as first written | 15.8, 20.1, 20.6 | 7.1, 9.7, not noted |
| With no pass over the logs, and slim excerpts | 18.7, 15.5 | 8.7, 8.5 |

The noise is larger than that change. In a profile of the workers, 56% was the replayed processes, kernel included. The pass over the logs was 7%, since it decoded every log and every frame a second time only to find that no sender was needed.
The rest was flat: feeding the processes 10%, images 4%, fetching frames 4%. A segment that runs alone is not interrupted, so I expected its own code to be much quicker. It was 0 to 28% quicker, which pays for the fetching and no more.

[The figures of `bench workers`](../docs/performance.md#on-workers) are from the same crowded machine, and do not settle the scaling.

**Eleven machines.** The production profile at 300 processes, two minutes, six workers of 8 cores, with nine recorders on four machines of two cores. One run each.

| | Before the tasks, s | Tasks, s | CPU, s |
|---|---|---|---|
| The command orders the window | 103 | 50 | 1,041 |
| Workers order its two ends | 37 | 54 | 1,236, of which 79% is the services' code |

The roofline of the second is 26 s, so the cores were half idle. Tasks fetched for 1,830 s in all, and computed for 1,520. The slowest were the heaviest, which are dealt first: 96 of them shared the recorders at once, and each took 10 to 12 s to fetch, while no core had anything to do.
These changes followed, and none has been timed by itself:

- A worker is given three tasks for each core while the list is long, and not two.
- It keeps to 128 connections to a recorder. Each call beyond the idle pool had been a new TLS handshake.
- A host whose logs stop for good has its segments run with their senders in the first round. I took that for the first run's tail of 10 s; the second run had only five such segments, and a tail of 8 s all the same.
- The head start.

The start's burst is still there. Fetching the first tasks one after another would get the first core going in a second.

## The check

A check matches each read with its write, which may be in any epoch, and the table of links looks further for a message's send. Any margin of neighbours that was cut into an excerpt would be wrong for some paused process, and would show only as a count that is a little low.

So a task gets a `window.Remote`: every segment of the window, with tables that come from the command and chunks that come from the recorders as they are read. The checker runs on that unchanged, for its own epochs.
Readers of links pass over a chunk that they cannot have. So the Remote remembers its first failure, and that is the task's error whatever the checker said. The test fails each seventh fetch in turn.

The same window serves `why`, and `events` for a stretch of time, where the whole is too large to fetch. Their output is refused from the first failed fetch on.

`table_bytes` had counted the logs just past the cut, which a pull keeps for a wider one. It now counts only tables, and so no longer depends on where a window was ordered.

## A difference that was not the workers'

One run of the fleet's test had 24 checkpoints verified on workers, and 21 in the pulled window, with the same events and digests. `--local` had 24 too.
The window ended 0.27 s after a round of checkpoints, and was pulled as soon as it was sealed. A seal does not wait for an image that it can do without, so three were not there yet, and `open` came later.
Both reports are true. The tests now compare with a pull that is made after later time is sealed.

## Senders and readers

A write is verified against its live digest, and a reader against its next checkpoint. But a reader that runs alone takes its bytes from the cache, so a tag that named the wrong write showed only in a pulled window.

| Option | What was found |
|---|---|
| A sum for each pair of processes | Tried as a prototype. It raises false alarms on sound recordings: in 30 s of 15 processes, 17 of 180 pairs differed, which were of 11 of the 15 senders. The cause was 8 of 1,872 writes that were not read in the window, and 9 that were read there and written before it. Replaying those pairs would replay most senders again. |
| A second round on logs alone, in which each sender's host checks its readers' lists | It sends less through the leader, 600 MB by estimate, but fetches every log again and adds a round. |
| **Each outcome lists its writes and its cached reads, and the leader compares them** | Chosen. A write that nobody read is in no reader's list, so it raises nothing. The lists are stored with the outcome, so a recalled segment is compared too. |

A reader puts each write together again, so it does not matter how reads divide it. The hash has 24 bits, which miss one wrong tag in 16 million.
A difference is never the verdict, since a write may have been read only in part. The two segments are then replayed in one task, where the sender checks each cached read, as in a window pulled with `--reads`.

## What is left

- **A check needs the ordered plan on the command's machine,** about 8 B a message, and sends each epoch's tables to as many as three workers. That is several percent of the window, against an aim of 1%. The tables should go from the tasks that order to those that check.
- **Weights are counts of events.** A service that computes has few, and so is dealt late. The summaries could carry each run's CPU time.
- **A divergence is reported when all is done.** Later epochs could be cancelled.
