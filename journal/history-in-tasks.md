# A history in many tasks

**The problem.** On 2,400 processes, a history listed its hits at 13 s and was verified at 278 s. It was [one task on one worker](history-on-workers.md), which fetched from three regions and replayed 70 processes three times, for an answer of 7 lines. With a lost host on the roster it did not end in 5 minutes. The aims are 5 s and 15 s, or 25 s with a fault.

## Why it took so long

| Seen | Cause | Now |
|---|---|---|
| 70 s of silence, and the task dealt again | The story crossed an epoch's end. Only one epoch's stored plan could be used, so the fleet's summaries were read. | The plans of consecutive epochs are joined. Every step reports progress. |
| A second replay | The search widened, and searched every segment again. | A process's answer is kept for the segments that it came from. |
| A third | The tracer listened in the search's replay only up to 6 million events. | Each task returns what the tracer needs. |
| 70 processes | A host that was removed from the roster had no lifetime left, so nobody asked it or named it. Its segments counted as cheap to replay, and so did all their senders. | It is asked, and is then [a silent host](silent-hosts.md). [That was also a silent miss.](bugs/N-history-never-asks-a-removed-host.md) |

The last cause was found on 60 processes, where it made 21 of a story of 15, and up to 9.5 million events of 2.6. That it explains all 70 is a guess.

## The design

One worker leads. It has the hosts scan, chooses the segments, and fetches only their logs, from which it links and stamps the events. Each process is a task in its own cluster, which replays it once, alone, from cached reads. The tasks begin at the first hits, before the plan is final.
A task returns its finds, a thinned log for the tracer, and an image near its first hit.

| Option | For | Against |
|---|---|---|
| A task for each segment | The most at once | A body or a store's session that crosses a checkpoint must be joined by the leader, from bytes. Few stories have two segments of a process. |
| **A task for each process** | Its seams are joined where the bytes are. | A process's segments share one worker. |
| Stop at the story's last event | Two fifths less replay | No checkpoint is compared, so neither the answer nor an image is verified. |

A process whose cached reads are gone is dealt again with its senders. Two that would regenerate the same segment share a task.

**Images go to the leader.** I meant them to stay in their regions. But a `state` there takes about eight round trips, which is over the 0.3 s that a near one may take. So the first 40 processes of a story each send one image and the reads after it, of 12 MB at most. Memory so crosses regions, as do the payloads that logs keep. Any other process is replayed by its first `state`.

**The tracer's logs** were 45 MB for a story of 15 processes, more than its images. Of that, 29 MB was identifiers that occur once, and so link nothing. They are now 17 MB.

**The stub** no longer has the whole plan beyond 10,000 parts. At full size that would be about 29 MB, compressed. A command that needs more asks for it.

## The search

At full size a host has about 1.1 GB of frames for 20 minutes. These costs are estimates from profiles on a busy machine.

| For each message | µs |
|---|---|
| Roofline: read, decrypt and decompress | About 6 |
| Looking for the text as it is | About 12, before the scanner read its frames itself |
| Undoing encodings too | About 50 |
| Making a filter as frames are written, measured | 19 to 23 |

**No filter is made.** A text may be any substring, so a filter must hold every n-gram. Making it costs as much as two plain scans of everything, all the time, on the services' hosts.

Instead the hosts look outwards from `--around` for the text as it is. Once a story is found, they undo encodings only in about 96 MB each around it, and scan the rest plainly. The answer names that time under `unfinished`, and `--thorough` decodes all. If nothing is found, all is decoded.

## Results

**The aims are missed, or not shown.** [The figures against 0.7](../docs/performance.md#a-history-on-workers) are from a crowded machine and 12 processes. A run on a quiet one was lost, because its build took longer than I had allowed.

On 60 processes, one story of 15 processes and 2.05 million events took 14.6 s as one task, and 9.4 s as many, with the same answer. That is one run of each.

**On real machines,** with 300 processes under faults and six workers of 8 cores, two histories took 61 and 67 s. That was d7869483, and both met a lost host. Their logs show where the time went:

| Step | s | Since then |
|---|---|---|
| Until the first hits | Up to 12 | No change |
| The last tenth of the replay | 15 to 20 | A busy worker was taken for dead, and no longer is. But those machines replay an event in 30 µs, so a segment of 500,000 takes 15 s, whatever else is done. |
| More rounds, it seems for the lost host's processes and their senders | 15 to 18 | No change |
| Tracing | 8 to 11 | The tracer loads while the hosts search, and a proxy's receivers are sought in their own clusters. That has not been timed there. |

So 15 s needs shorter epochs, or a replay that stops at the story's end and is verified afterwards.

**Starved hosts.** With 14 runnable threads for each core, a history of a fleet of 96 processes replayed 90 of them, in 153 s. I take it that the agents, which yield to everything, did not answer in 3 s. If most of a window of over 100 million events is unscanned, it is now named and not replayed. Asking again with more patience would be better, and is not built.

## What is left

- Nothing here has run on more than 300 processes.
- The answer waits for its traces, which add events to it.
- A silent host that has a part in the story is regenerated with its senders on one worker.
- Time that has no stored plan yet is planned from the fleet's summaries.
- A `step` that leaves its process or epoch fetches every log of the window. So would a `why` that the story does not prove; in a large fleet it says `unknown` instead, and points to `open`.
- `trace` on an opened window still replays on one worker.
