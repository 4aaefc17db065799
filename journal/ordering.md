# Ordering once, in slices

## The problem

Pairing was 61 of a pull's 73 s of CPU on the production profile. It decoded each log up to seven times, held the whole window's messages, and swept them on one core. Every engineer paid it again, on a laptop.
At full size it would have been four hours of CPU for 20 minutes (estimated).

The figures below are of one recording: the production profile with 30 processes and `-compute 0.25`, for 290 s under its faults, which include lost hosts and three cuts of 30 s. It has 12.7 million events and 715,000 deliveries.
The machine was crowded, at loads from 50 to 500, so they are CPU times, and one run each unless it says otherwise.

## Decoding once

| Pass | What became of it |
|---|---|
| Tagged causes, and causes before the logs: two | Noted in the first pass, and applied only if a stamp rises |
| Requests with no header: two, over every log if any process had one | Only the logs that have a matching request |
| Writes to compare; reads to compare; probes, for each direction | They go through a copy of the reads and writes that the first pass keeps |

The copy needs the payloads, since a digest is of a write and reads divide the bytes otherwise. So it has a budget, of 256 MB a core, and a process that finds no room is decoded again. At full size a slice's payloads are some GB, so a laptop will still make about three passes. That was not measured.

| The whole window at once | CPU, s | Peak heap, MB |
|---|---|---|
| Before | 37.6 | 1,150 |
| Now | 15.8 | 1,940 |

The raises, links and pairs were the same, byte for byte. Besides the copy, the sweep now keeps each node's next edge and a scale keeps its place; those two were not timed apart from the whole.
Of what remains, 27% is reading and unpacking chunks, 20% decoding records, 19% the first pass, and 10% each the copy and the sweep. So the roofline, one decoding, is about 7.4 s, and this is twice that.

## Slices

| Option | Verdict |
|---|---|
| Stream through the window, and drop edges behind the sweep | Bounded and exact, but serial, and nothing that it finds serves another window |
| Divide by segment, so that a table has one author | A delivery in a segment's first seconds was sent in the epoch before. Each task would read two epochs. |
| Divide by time, and trust the overlap | Two passes can pair a connection differently, and then store an effect before its cause |
| Divide by time, and demand equal raises near a seam | Raises are chains of single µs. One differing link among the 900,000 messages of 5 s would undo every seam at full size. |
| **Divide by time, and demand only that both put each event on the same side** | Chosen. It is one number for each process, it is what two windows that meet already promise, and it is enough. |

It is enough because a slice gives the stamps that *fall* within it, wherever they were recorded. A cause and its effect on one side are ordered by that side's slice, and on two sides by the seam.
A seam that fails is undone, and its two slices are ordered as one. So the worst case is the old behaviour.

Seams fall 3 s after a round of checkpoints. A slice then reads one epoch from its start, and 8 s of the next: 19% more events than the window has.

### What a slice cannot see

| Case | Remedy | Without it, in the seeded test |
|---|---|---|
| A message with no tag that was held up across the seam | Its two processes are paired again from further back, for links alone | 3 seeds of 6 lose a link |
| A server that wakes from a pause, and accepts connections that have long been closed | Its slice reads from the start of the pause | 1 calls a recorded peer outside |
| Stamps that rise by over 3 s at a seam | The seam is undone | 1 stores an effect before its cause |
| A connection that is idle for a slice | Pairs are joined over all slices | not tried |

On the real recording no seam was undone. All 55,485 raises were those of the whole window. Of 415,436 links, 2 were lost: a TLS connection through SNAT had been named by a header in one minute, and had only equal bytes in the next.
Its peer is still named, and a window of that minute never had those links.

| In slices | Events read, millions | CPU, s |
|---|---|---|
| Late messages: any unlinked delivery, with 3 minutes of logs and a sweep | 27.5 | 39.9 |
| No sweep, and one epoch first, then 3 minutes | 39.8 | 41.9 |
| Only the slice's own deliveries, and only tags older than the sender's log | 18.3 | 20.8 |

The first row also lacked the sweep's kept edge. So slices cost a third more CPU than one pass, and can run at once.

### Storing a result

A task's key is a hash of the chunks that it reads. It also asks about clocks and about peers, whose tables differ from window to window. Putting those in the key would have made every window's keys its own.
So a result lists the questions that it asked, with a hash of the answers, and is used if the new window gives the same.

A window's first and last slices are its own. So is any slice of a partial window whose earlier gaps differ, since a process counts as absent from its first gap on.

A replay needs only to know which events are in the window. It so orders only the two end slices, and the rest only if it diverges.

## What it gains a pull

The same recording is a window of 547 MB. Each was pulled three times, in turn, with `GOMAXPROCS=2`, at loads from 180 to 450.

| | The client's CPU, s | Peak, MB | What two cores could carry, MB/s |
|---|---|---|---|
| Before | 44.6, 45.9, 44.9 | 1,390 to 1,450 | 24 |
| Ordered here, in slices | 21.5, 25.7, 22.2 | 910 to 1,180 | 49 |
| Ordered by workers, who had the results stored | 5.7, 7.8, 7.1 | 490 to 580 | 154 |

The last column is computed from the median CPU. So with workers two cores can fill 1 Gbit/s, and without them they cannot. No link of that speed was measured. The first pull with workers, which had nothing stored, took 9.8 s of the client's CPU.
A window that was ordered by workers had the same manifest hash as one that was ordered here.

On a quiet machine of 32 cores, 0.7 and this took turns at `bench wait -processes 120 -epochs 1 -checkpoint-every 30s -rows pull`. That is Larkspur with tags, no faults and one slice, so only decoding once applies; the day's other changes are in it too.

| Median of three pulls, in each of three turns | 0.7 | Now |
|---|---|---|
| CPU, s | 6.28, 7.06, 6.93 | 5.07, 5.38, 5.45 |
| Wait, s; nearly all round trips | 2.67, 2.79, 2.69 | 2.59, 2.58, 2.57 |
| Peak, MB | 277, 270, 283 | 331, 378, 380 |

Two minutes of the production recording were also opened, and replayed and checked on workers. Both answers were those of the pulled window. The client received 12 MB for each, which is 3.6% of the window against a target of 1%.

### Memory, from a folder

| The command's own peak, MB; one run each | 100 s | 290 s |
|---|---|---|
| `replay --epochs-at-once 1` | 640 | 649 |
| `check` | 872 | 1,407 |

`check` keeps up to 512 MB of unpacked logs and two stretches of 6 million events, which the shorter window does not fill. That it levels off was not measured. Both also hold the index, at about 150 bytes a chunk.
`bench wait -rows memory` makes the same comparison on Larkspur.

## Wrong guesses

- **That late messages were real.** Every slice asked for earlier logs, and the profile does cut a link across most seams, so that seemed right, and the first remedy made those tasks cheaper. In fact the deliveries were in the 8 s *after* each slice, and their sends after its logs.
- **That seams were failing,** when the first pull in slices took 158 s of CPU against 57. A cursor was declared in a `for` clause, so Go allocated a copy of it for each record.
- **That `pull` could leave ordering to the first reader.** The cut depends on it, so a short window would gain nothing, and a long one would only move the wait. It was not built.

## What is left

The third, fourth and fifth of these have since been [taken up](whole-windows.md).

- `check` is not done in the same pass. It reads corrected stamps, which exist only once the pass is over.
- With no workers, a pull still orders, and stores nothing for the next.
- A task reads the logs of every cluster, so payloads leave their region. Only the writers' digests need to.
- The results come back to the client, and are kept in its plan: 3.9 bytes a delivery.
- No segment of an opened window is replayed until its two end slices are ordered. That took 37 s at 300 processes, before the tasks for its start ran beside them. The segments between need not wait.
- A history still pairs only its own processes ([O17](bugs/O17-a-lazy-window-has-another-order.md)).

## Tests

`TestSlicesGiveTheOrderOfTheWhole` in `internal/query/inspect` is seeded: 7 minutes with skewed clocks, a cut link and a pause. It demands the stamp, link and peer of every event that one pass gives, in process and through encoded tasks with stored results, and that each true cause is first.
