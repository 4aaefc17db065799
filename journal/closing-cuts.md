# One way to close a cut

## The problem

Four known issues and one find of a stress test were about a window's two ends.

| What was said | What was true | Page |
|---|---|---|
| `windows`: sealed | `pull` of that span exited 3 for good, awaiting a host that had been removed | [A7](bugs/A7-sealed-time-before-a-lost-host.md) |
| sealed | No watermark closed the cut. Two minutes of logs had been taken for one. | [O9](bugs/O9-sealed-with-no-watermark.md) |
| `check`: closed | A write in the window had been read before its start | [O11](bugs/O11-send-whose-delivery-is-before-the-start.md) |
| `check`: clocks out by 61 ms at most | One was out by 2.9 s | [O27](bugs/O27-clock-jumps-while-cut-off.md) |
| Two windows that meet | They put one event on different sides of their cut | [the page](bugs/N-two-windows-disagree-on-a-cut.md) |

There were three answers to "is this cut closed?": the seal's, over all hosts; the pull's, over the hosts that the window happened to hold; and a time-out in each.

**Invariant.** One function of the summaries around an instant closes its cut: `closer.close` in `internal/seal/cut.go`. Nothing else may refuse a cut, or call one closed.

## What was built, and what each part gains by itself

| Change | Gain |
|---|---|
| The pull takes its cut from the verdict (`Verdict.End`), and its own refusal is deleted | What is called sealed is pulled |
| A selection's verdict closes the cut of its own hosts | The same for `--process`. It used to borrow the fleet's obstacles, and leave the rest to the pull. |
| A clock whose last event is over 5 s past bounds nothing | The cause of A7. A retired host made every later cut need 5 s more of all logs, for as long as its summaries were among those read. So the answer depended on how far back a reader had looked. |
| The time-out is deleted, and the seal probes later summaries | O9, with no instant left open |
| A stored seal is never blocked for want of a watermark | Time that 0.7 sealed by the time-out still opens. It is called closed if the exchange is stored, and otherwise not. |
| The look-back takes every replayable segment, whatever the state of that time | O11, where the reader's log exists |
| `check` names an untagged write whose reader's log may be lacking | O11, where it does not |
| `Estimate.Accuracy` lists blind times | O27. It also found that clusters which were cut off from each other had been given a bound, though each is solved by itself. |
| A read passes through an absent peer only from that peer's first gap on | A gap late in a window no longer raises events across its start |
| Order also reads the logs that begin after the cut | Seed 9000074 of the simulation: a process that started after a cut, by its stamps, had caused a read before it. Both windows listed the read. |
| A split begins 15 s after the last sighting, and that time stays open until it is noted | Clusters that disagree about the time withdraw no seal |

## Finding the exchange that ends a silence

| Option | Why not |
|---|---|
| Read on until it comes | A recorder that judges two minutes would hold the whole outage's summaries, and each page of `windows` would read them again |
| Index each host's first exchange after a silence, in the manifest | This was the plan. The manifest would grow with uptime, a silence between clusters belongs to no host, and older recordings have no index. |
| **Probe** | Chosen. Any later exchange proves that a cut is closed, so the seal needs one and not the first. |

A probe is 10 to 30 s of summaries, of which only the clocks are kept. Probes are consecutive for 2 minutes, and then twice as far each time, so an outage of an hour takes about 10 (reasoned).
One always covers the last stored summaries of an awaited host, even if that means going back. A pull then reads every summary up to the watermark, which tightens it to the first one.

Probes can miss a host that connects only briefly in mid-outage, and is lost before its next exchange is stored. That time is then partial, though reading everything would seal it.

## The start

The plan was to refuse a start when an untagged write's reader cannot be excluded. But only pairing can tell that, and the seal does not pair. The refusal would have been a new case of sealed time that cannot be pulled.
To have the seal refuse the first moments after every hole would lose the time that is most often wanted. So the window is written, and `check` says `open start`, with the write and whose log is lacking.

## Costs

- A pull whose end is inside a silence downloads its processes' logs to that silence's end. It used to stop after 2 minutes.
- While two clusters are cut off from each other, no time is sealed as a whole. It used to be, 2 minutes late and unproved. Processes of one cluster are sealed as before, and everything is once the link heals.
- If a host is lost while it ships the backlog of a silence, the whole silence is partial. No proof of it exists.

One run on real programs: two machines with clocks of their own, one cut off from its recorders for 200 s. All of that time sealed after the heal. A 10 s window from its start was pulled in 3.9 s, was closed, and replayed.
`check` named that host and that time as unmeasured; just before the cut it gave 71 µs.

## Wrong guesses

- **That A7 was only a difference in the choice of hosts.** One function would have made the two agree, on 5 s less than can be proved, and only for readers with the same horizon.
- **That asking for a peer's gap "at the event's time" suits writes too.** A write may wait in a socket, and be read in any later gap. Only reads are narrowed.
- **That solved knots make a bound.** A solution uses only earlier exchanges, so a jump of under 10 ms is unseen for up to a second. The resolution now grows by what the next exchange shows.

## What is left

- One assumption: the stamps of a host's events after its last exchange ever are at most 5 s behind.
- A cut awaits [idle hosts too](bugs/N-cut-does-not-await-a-new-host.md), and none that joins after it.
- An event that only a gap raises past a window's start [stays in its run-up](bugs/N-partial-window-repeats-an-event.md).
- [What a large fleet cost, and what was changed for it](judging-in-trouble.md).

## Tests

`TestWhatIsCalledSealedIsPulledAndClosed` in `internal/store/catalog` is seeded: silences of up to 6 minutes, a retired host and a lost one, for the fleet and for selections. `TestAnEstimateIsAsAccurateAsItSays` in `internal/clockbounds` has 48 seeds of jumps and silences.
The simulation demands that every sealed window is closed, and that two halves hold the whole's events once each.
