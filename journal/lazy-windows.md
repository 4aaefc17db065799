# Lazy windows

**The problem.** In 0.5 every question pulled and replayed the whole fleet. One history took 47 to 91 s at 300 processes, and 8 to 12 minutes at 2,400, though a story touches about 15 processes at either size.
Once hosts cache what their processes read, a segment can replay alone, and hosts can say which segments hold a text.

## What is lazy

| Option | Verdict |
|---|---|
| A manifest of every process, with chunks fetched as they are read | Rejected unbuilt. Stamps, links and the cut are computed from all of a window's logs when it is written, so a process fetched later would have no links, and would call a proxied peer `outside`. `order_uncertain`, the clocks and `why`'s chain each read every process, so the first answer would fetch every log anyway. And a dozen readers take an unreadable chunk for damage that another will report, which is wrong for a network. |
| Widen `W` in place | An open reader finds its packs by path, so a second command could pull them from under the first. |
| **An ordinary partial window that holds the plan of the whole; more goes into other windows, in its cache** | Chosen. No reader changed. Each window is ordered, closed and labelled by the code that does so for `pull --partial`, so a part cannot pass for the whole. The plan is stored, so fetching more reads no summaries. |

The price is that a lazy window's corrected stamps are those of a partial window, and can differ from the whole one's.

## What is fetched

The unit is the segment. A suspect is one with a hit, or one that its host did not scan from end to end. A neighbour is searched too if the story comes near it, since a text or a call may lie across a checkpoint.
Of the segment after those, the window holds only the checkpoint, against which memory is verified.

## What the hosts scan

I expected a host's scan to cost 5 µs a message, as the prototype's did, and first had hosts scan every epoch in full. But the real scan undoes encodings, as `find` does. It costs 87 µs a delivery, which is about 7 kB of bytes, and its profile is flat.
Looking for the plain text in each frame costs 12 µs. (One core of a loaded machine, over 32,493 deliveries in a window's frames, without decryption.)

So there are two passes. A plain scan goes outwards from the user's time until the nearest hits have a gap on both sides. The full scan then covers only those hits and their gaps, which is about 12 s, and that is the stretch that the answer claims.
If a replay finds the text near an edge, or the plain scan finds nothing, whole epochs are scanned in full.
That hid late retries, so [a full scan of all the time asked about](bugs/O22-history-stops-at-a-silence.md) was added later.

- The full scan is always one query, since a text may begin in one run and end in the next.
- Between the user's time and the hits, whatever no host could scan is replayed. Skipping it would be cheaper, but would pass over a nearer story.

## Replaying alone

A frame of a host's cache is stored in the window as it is, and named by the part of the log that it belongs to. A read that is not in a frame is regenerated, so one lost frame runs its senders up to that second, and no further.
The planner joins the segments that need each other into groups, and runs one group to a core.

A replay that feeds readers from a cache no longer shows that senders and readers agree. So the planner gives each sender a 24-byte receipt for each cached read of its writes, and the sender checks it as it regenerates the write.
Sums for each pair of processes would take no memory, but would not name the first differing event.

| 54 s of the fleet below, 101,345 deliveries | Order only | `pull --reads` |
|---|---|---|
| Window | 36 MiB | 288 MiB |
| Replay, s | 15.1, 16.3 | 10.3, 7.9 |
| Replay, CPU s | 33.9, 33.2 | 23.7, 22.5 |
| First `state`, s | 19.2 | 2.0 |

That size is why `--reads` is off. A frame also holds the plain bodies, and must be fetched whole, since its sealed name covers all of it.
Guessed pings and a rerun's excerpts therefore stay: windows with no frames are still the usual ones.

## Logs by process

A log chunk held all of a host's processes for a second. Now it ends after the process that takes it past a size. The table encodes 20 s of 60 processes again, as if they were one host's.

| A chunk ends at | Chunks a second | Order, kB/s | Fetched for a minute of one process, MB |
|---|---|---|---|
| The host | 1 | 66 | 10.7 |
| 128 KiB | 2 | 68 | 7.8 |
| **32 KiB** | 4 | 71 | 3.7 |
| 8 KiB | 6.4 | 75 | 1.6 |
| Each process | 60 | 110 | 0.2 |

Each chunk has its own statistics, so a chunk for each process costs two thirds more. At 32 KiB a segment's logs are already smaller than its frames, and a quiet host stores what it did before.

## The wait

Larkspur with 60 processes on 12 hosts, 80 arrivals a second (about 31 messages a second for each process), 60 s epochs, simulated long links and `search_when_busy`. The fleet and the command shared 6 cores with other work, at a load of about 100.
Each release recorded its own fleet, one after the other. There were three shipments each, in the middle of an epoch. These are rough, and from before `history` added traces.

| | 0.5 | Lazy |
|---|---|---|
| Cold `history`, s | 24.5, 39.8, 39.7 | 14.9, 16.0, 16.9 |
| Its CPU, s | 41, 59, 62 | 20, 22, 21, and 12 more in the hosts' scans |
| Processes replayed | 60 | 16 |
| Fetched, MiB | 38 | 118 to 132 |
| First `state` in the story, s | 1.3, 2.1, 3.3 | 1.4, 2.0, 1.4 |
| First `state` of another process, s | not timed | 2.8 |

The aims were 10 s and 2 s at 2,400 processes. Both are missed at 60, and nothing larger was run.

| Step | Seconds |
|---|---|
| Manifests, and the plain scan | 3.2 to 4.0 |
| Summaries and the plan, beside the full scan | 2.5 to 4.7 |
| Chunks, beside frames; ordering | 2.1 to 2.8 |
| Replay, and its search | 5.1 to 6.9 |

Logs, frames and images first came in turn, and images in one batch of sequential calls. Fetching them together, in smaller batches, took that step from 18.5 s to 5.9 on the production profile's links. That was one run each at a load of 220, and the two changes were not timed apart.

## How it is checked

`TestAHistoryFetchesOnlyItsStoryWhateverBecomesOfTheCaches` compares ids, bodies, peers and links with `find` on the whole window: with sound caches, with flipped, truncated and deleted ones, and with a paused host.
On the production profile under faults, four histories had the same events as `find`. Their times differed by 6 ms at most, and one had them in another order.

## What is left

[history-speed.md](history-speed.md) has the later work on the wait.

- **The plan still grows with the fleet.** Summaries are listed by time, so every host's are read and judged, from two epochs before the user's time through the story. It needs an index by host, and clock bounds that do without the other hosts.
- **The replay's search decodes whole segments,** though the answer claims only the stretch that was scanned in full.
- **`find` and `events` fetch the whole window,** with no frames. So does a rerun that is not [scoped](scoped-reruns.md).
- **An id of digits alone** leaves every process that uses gRPC to a replay, since hosts have no types for protobuf.
- **A busy host is searched by replay,** with its senders, since a scan gets only idle time by default. On one saturated machine that is most of the fleet.
- **Frames could be cut to their reads** once they are verified, which would shrink a window with `--reads`.
