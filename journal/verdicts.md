# A verdict for each process

## The problem

0.5 gave one verdict on a stretch of time. In a fleet of 40 processes, bursts of load made 37% of the time impossible to pull, three lost hosts 35%, and one shared mapping all of it.
The healthy processes' logs were stored throughout. And since any doubt cost the whole fleet its window, other parts of the code guessed where they should have refused.

## The design

`seal` already found, for each segment, the time from which it cannot be replayed. It then blocked that time for everyone. Three small things changed.

1. **An obstacle has a subject:** a process, a host or a cluster. `Verdict.Only` keeps the obstacles that bear on some processes, and every other method works unchanged on the result. `Verdict.Gaps` lists the same obstacles for a window's manifest.
2. **A closure has an end for each segment.** A window holds a segment up to the instant before it is spoiled. The planner walks the logs again in its own way, and a pull fails if it finds an event that is neither held nor in a gap.
3. **A segment at the messages level** is a segment with no image and no needs. A replay reads it and does not run it.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where to end a spoiled segment | At an instant, inside a run, by the stamps as recorded | At the start of the run: that drops writes which earlier runs of the readers need, and so spoils the past run by run. After the stamps are corrected: a raised write would be cut while its reader is kept. |
| When a reader is spoiled | From its first run that needs a write in the spoiled part | From when the sender is, if it ever needed that segment, as in 0.5 |
| A kept payload whose sender is unknown | It keeps the whole fleet's time open, and costs no process (`doubted`) | Spoiling the reader, as 0.5 did: every reader of a silent cluster would be missing, though it replays |
| A silent host and `--process` | It counts if its last summary has a matching process | Always: one dead host would refuse every selection. Never: a selection of its own process would be called sealed once its summaries were beyond the horizon. |
| `history` next to a hole | Pull as with `--partial`, and name the gaps | Stop at the hole, as in 0.5. That needed its own retreat logic, which is deleted. |

## What each part gains

200 seeds of `internal/seal`'s harsh storm, 100 s each: six processes that all talk to each other, with 10 s epochs, lost hosts, lost spools and full rings. The figures are shares of all 323,856 events.

| | Events in time that is sealed as a whole | Events in a partial window |
|---|---|---|
| A reader is spoiled with its sender | 53.8% | 74.0% |
| A reader is spoiled by its first unmet read | 54.2% | 75.1% |

97.4% of those events are stored. I expected the finer rule to close much of the difference, and it closes little: where everyone talks to everyone, each process reads a spoiled write within a second.
It matters for a process that hears from the lost one only now and then. The other 22 points need the payloads, which is the payload cache's job. When receivers can upload their copies, `checkHeard` is the one place that must learn of it.

## An idle process at the messages level

The first version blocked only the time of its runs, and 5 s after each, as for a spoiled segment. A process that was idle for longer was then taken for exact. To block up to its next event made the verdict depend on how far back the evidence reached.
So each report now says at which level it leaves its process.

## Final seals

A client reported a seal whether or not a recorder had stored it. It now reads the seal back from every cluster that it can read. One cluster would not do, since any may be the only one in reach later.

- A pull asks for the seal to be stored, but does not fail without that. With two recorders of three dead, nothing can be stored, and the data can still be read.
- The first version asked the recorder to judge everything between the first sealed span and the last. Across an outage of six hours that outlasted the client's wait. It now asks for each group of spans.
- `lost` is found from two facts that exist anyway: the other clusters remember hosts that a rebuilt one has forgotten, and its first summary shows where its data begins. A generation number in each seal would be more direct, but 0.5's seals have none.

## A process with no recent checkpoint

| Option | Why not |
|---|---|
| Force a fork every few minutes | It stalls the service for longer than 2 ms |
| Drop it to the messages level | It could have been replayed |
| No limit on a run-up | Summaries are listed by time for all hosts, so a verdict would read days of the whole fleet. Retention would delete what a seal had promised. |
| Trust an earlier stored seal for the part that is not read | The age of the checkpoint is then unknown, so time could be sealed beyond what is kept. It also fails in a fleet that is never sealed as a whole. |
| **Publish a longer run-up** | Chosen. Manifests already carried run-ups, for changes to `checkpoint_every`, and verdicts and retention already followed them. |

At first `status` and `windows` then read every host's summaries since that checkpoint, so the run-up times the number of hosts had to be bounded.

Such a process keeps every payload from the end of its own epoch on. So its segment is now judged apart, on its own host's summaries and, if it needs any sender, on the fleet's of that one epoch (`seal/origin.go`). The verdict on recent time takes that result.
One verdict on evidence with a gap in it would have been simpler to call, but a gap means a loss to a dozen rules: a process that ended within it would have looked abandoned. Only disorder can reach the segment from within the gap, so manifests now list that.

Recorders and pins still keep that much more of all hosts.
A window, though, holds only what it needs of the old epoch: at most 4 of the other process's 30 segments in the unit test.

## How it is checked

The simulation's operator pulls partial windows, and windows of one process, during and after each storm. Every event that truly happened must be held, or be in a listed gap at its own instant, and every held read must have its payload or its write.
240 fresh seeds from 730001 passed, with 313 partial windows and 5,863 events in gaps. Other fresh seeds found [one bug](bugs/N-a-removed-hosts-earlier-time-stays-open.md) in the seal. The simulation has no process at the messages level; `internal/seal`'s storms and `test/fleet/partial_test.go` do.

## What is left

- **An index of summaries by host.** It would lift that bound, and let retention keep one host's old logs alone.
- **Seals of single processes are not stored.** They follow from evidence that is on a quorum, so they never turn broken, but they show as open while a cluster that they need is out of reach.
- **Retention could keep an overdue process's host alone,** with the one epoch of the others. And each distinct epoch in which such a process needs senders costs a verdict about three minutes of every host's summaries.
- **Seals of single processes are not stored.** They follow from evidence that is on a quorum, so they never turn broken, but they show as open while a cluster that they need is out of reach. Nor are more than 1,024 spans stored.
- **A cluster that cannot be read** holds back any wildcard, since no other cluster knows its processes' names.
- **`--process` holds a needed sender to the end of its segment,** and so whatever that needs. In a dense fleet that is nearly everything.
- **`why` says `unknown` for all unrelated events of a window that lacks any,** even far from the gap.
