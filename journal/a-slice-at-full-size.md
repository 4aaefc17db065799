# A slice at full size

## The problem

In [the second run at full size](where-the-time-goes.md#the-phases-of-check-and-replay), `check` and `replay` of 75 s were stopped after 270 s, before any segment was replayed. One worker planned, all surveyed, and then one paired with 20 GB while the rest waited.
That window was too short to have seams or a head start, so it was one task of over two minutes of logs. But a long one would also have waited for four such tasks at its ends, and for one worker to read all its summaries.

The figures here are from one recording: the production profile with 45 processes and `-compute 0.1`, for 278 s with three lost hosts. It has 18.2 million events in 333 segments, and was asked about on three workers of three cores.
The machine's load was 200 to 500, so wall times show only what waits for what. Each figure is of one run, and E marks one that is multiplied up to 2,400 processes.

## A replay needs no order

| Option | Verdict |
|---|---|
| Order the two ends, as before | The report is the pulled window's in every digit. It is kept for windows under 50,000 process-seconds. |
| Order shorter slices at the ends | A log can be followed only from its checkpoint, so each would still read half an epoch on average, and hold that unpacked. |
| Replay whole segments at the ends | The last would need time after the window, which may not be sealed. |
| **Cut by the stamps as recorded, and say so** | Chosen. A tagged read is recorded after its write, and any other keeps its payload, so that cut replays. |

The cost is that a few events near each end are on the other side than in a pull, and that a divergence is shown with its recorded stamp.

| Change | Its own gain |
|---|---|
| No ordering | In `check` of the same window, the first round of slices ended at 61 s. The replay had its plan, cut, at 5 s. At full size it spares four tasks of minutes. |
| The plan is joined from the epochs' plans, which the head start was making anyway | No machine reads more than one epoch's summaries, and only those of the two ends if plans are stored. That was 6.5 GB (E) on one worker. |
| Two plans that do not fit are planned again as one | Otherwise one tied epoch would send the leader back to all the summaries. Only a test has needed it. |
| Each epoch is dealt as soon as it is listed | The first tasks ran at 2 s. They had waited for the slowest epoch, which took 81 s at full size when it had no stored plan. |

The replay was exact, its gaps were those that `open` listed, and its output passed the audit's comparison with the live logs. Its second half was one worker's, in the cluster that had lost the three hosts.

## Memory

| What | Was | Now |
|---|---|---|
| A slice's holders: 10 to 60 MB for each host, or about 450 MB on each worker (E) | Kept for 15 minutes, up to a third of the memory | Freed when the slice's task ends |
| A worker's folder on tmpfs | Two thirds of its size, whatever the memory | Shrinks with the free memory, as what is kept does |
| Slices at once on a worker of 8 cores | Four | One, at full size |
| A task's arguments in the dealer: 350 MB (E) | Until its list ended | Until it has ended |

The leader still holds the whole plan, 2.5 GB (E), and that grows with the events. The dealer looks at every host's pile whenever a task ends, which is about 5 s (E) for a window; nothing in it was found to be quadratic.

## What a slice holds

| A slice of 45 processes | Three of the five | The two after the first cut link |
|---|---|---|
| Sockets | 4,000 to 7,000 | 20,000 to 25,000 |
| The survey's answers | 7 to 10 MB | 10 to 13 MB |
| The probes, which every worker is sent | 40 to 80 kB | 210 kB |

So a slice at full size has up to 1.3 million sockets, and takes 3 to 4 GB (E). The 20 GB were of twice the time, with 40% of the requests unanswered, and included that worker's holders; whether that explains them all is not known.
The slices' own tasks were 1.9 of the check's 57 s of CPU, and the holders 24.

**Shorter slices were not built.** Twenty sweeps already run at once, on 33 workers. What a check waits for is its fetching, and its stages, which follow one another.

### Probes were quadratic

Each connection through a proxy is compared with every place at which any other offers a probe. `BenchmarkPairingApart` had only old connections, whose offsets lie far apart. New ones all begin at 0, so each passes thousands of places.
Its `-dials` adds those. With `-seconds 4 -dials 20`, which gives 2,400 processes 380,000 more sockets:

| CPU, s | The probes' round | The whole benchmark |
|---|---|---|
| Each sum is looked up in a map of all the probes | 550 | 593 |
| A filter for each place comes first | About 100 | 165 |

The map had been a miss of the processor's cache for each sum. The number of sums is the same, and still grows with both the connections and the distinct places.

### The survey's slow answers

They came at 5 MB/s from each worker while the machines were 55% idle. The links were probably not the limit: a holder kept its core while it fetched, so a worker fetched for only 8 hosts at once. It now lends the core, as a replay's task does, and so does a check's scan.
**That gain was not measured,** since nine hosts on nine cores cannot show it. It must fetch before it begins to build what is kept: tasks that wait for that hold cores, and could leave it none.

## A history

A story of 22 processes and 3.4 million events took 22 s of the services' CPU and 35 s of the workers' own. The hosts' scans of another took 5 s each, mostly to undo encodings around the story. The profiles are flat.

| Change | Its own gain |
|---|---|
| A process that lacks frames is dealt again at once | It had waited for the slowest replay of its round, or of the first guess. In virtual time, with replays of 10 s, it now ends at 11.3 s, where it would have begun again at 10. These were probably the 15 to 18 s of further rounds at 300 processes. |
| A segment of which some frame was never cached gets only that frame's senders | Not measured. It had fetched all its senders. |
| The time that a sweep decodes is rounded out to 10 s, and not to minutes | About 115 s of frames for 165 (E), which is the budget that it was meant to have. The rest is scanned plainly, and named. |

**Stopping each replay at the story's end was weighed again, and left.** It would spare two fifths on average, and nothing for a story at an epoch's end. The tracer needs whole segments, so the window would have to be cut there too, and a stored plan cannot be.

## On six machines

A rehearsal had 300 processes for 200 s, with two lost hosts and 48 worker cores. It was before the changes to probes and to the survey, and a rerun ran beside it. One run each.

| | s | |
|---|---|---|
| `replay --logs`, of 107 million events | 89 | Exact, and equal to the live output. It had 301 events more than the ordered window. Its plan came at 23 s, and the first segment ended at 22. |
| `check` | 53 | |
| Three histories | 46, 24 and 25 | The first was under load. It and the third waited about 12 and 7 s for the hosts' sweep, after all had been replayed. |
| The client's CPU for that replay | 16.5 | Most likely a key for each chunk, which makes two cores at full size (E). |

The earlier rehearsal's replay took 79 s for 125 million events, after a check had filled the workers' caches and stored the order. This one was cold, so the two cannot be compared, and **no gain has been shown on real machines.**

## What is left

- `check` of 20 minutes should take over 10 (E). Its logs do not fit in the workers' caches, so the order and the scan each fetch them, and its leader reads every summary.
- A check orders, then links late messages twice, and then joins. Each stage waits for the last's slowest task.
- A history takes at least its longest segment's replay, 10 to 15 s, and the hosts' sweep of 20 minutes about as long (E).
- A lost host's reads could be taken from its senders' cached frames, with no replay of those.
- Segments whose frames a head start finds to be gone are dealt again only when the plan has come, or when the head start has ended.
