# The cut, and its seal

## The problem

A window must be whole, and be known to be. Logs come late, from hosts that may be paused, cut off or dead, and silence looks the same
in all three cases. Most payloads are not stored, so one missing log spoils everyone who heard from it. And no service may wait for
any of this.

## Taking the cut

| Option | Why not |
|---|---|
| Markers on every channel (Chandy and Lamport) | Up to 5.8 million channels at 2,400 processes; one paused process stalls it |
| A checkpoint forced by a newer message (Lai and Yang) | Puts a fork, 0.3-0.9 ms for a small service and 15-19 ms for a large one, on the path of a delivery |
| Making each delivery durable first | Blocks the service on a disk |
| Choosing events by wall clock | A quarter of Larkspur's deliveries seem to precede their sends ([clock.md](clock.md)) |
| **All events up to one hybrid logical time** | Chosen. Any instant is a consistent cut, and can be picked afterwards |

So taking a cut costs nothing. The work is in proving that it is all there.

## Proving it

Only positive evidence counts. Each host's summaries promise, end to end, that they hold all its events up to some time. Each cluster's
manifest says which hosts it had, and how far each one's summaries are on a quorum. `seal.Judge` is a pure function of those.

**Who publishes a manifest.** The first plan was a leader, chosen by a lease. But a manifest only states facts that stay true, so two
publishers cannot conflict, and a lease would add a wait at the very moment that a recorder dies. The recorders take turns by the clock
instead. A dead one misses its turn, which costs a second.

**What it holds.** Copying the summaries into it would store them twice, and a host that ships late would scatter its evidence over
later manifests. Naming them by hash still needs every manifest of a span. A host ships in order, so one time for each host says as
much, and only the latest manifest is ever read. A summary that a listing lacks shows as a gap between promises.

| Hosts, processes | Manifest | Summaries, whole fleet | Judging one minute |
|---|---|---|---|
| 10, 120 | 0.3 kB | 13 kB/s | 27 ms |
| 100, 2,400 | 1.7 kB | 270 kB/s | 0.69 s |
| 1,000, 2,400 | 17 kB | 394 kB/s | 0.82 s |

Those are from `BenchmarkJudge`, on invented summaries and a shared, busy machine; a real manifest also lists the other clusters' hosts.
With 120 real processes under load, `status` was sealed a median of 1.7 s behind, and at most 2.4 s, in 49 readings.

**Who stores the seal.** Recorders could judge the whole fleet all the time, but each would read every cluster's summaries over the long
links, for an answer that is seldom asked for. Whoever asks judges, and has one recorder judge the newly sealed spans too and store them under its signature, before showing them. They
then stay sealed while a link is cut, and are not judged twice.

**How much is read.** For a pull, the span, two epochs before it, and ten seconds after; for `status` and `windows`, back to the last checkpoints. The verdict says if earlier evidence could change it, and
only then is more read. In a test with two hours of summaries, a minute from either end takes at most 40 of 1,200.

## What a hole spoils

A segment needs those whose writes it read and did not keep. Summaries know that only by runs of about a second. The obvious rule, that a
run is spoiled if it heard a spoiled run, is a domino: runs overlap, so the damage walks back to the start of the epoch. Spoilage is
therefore a *time*, which can only grow as it spreads, since nothing depends on a later event. That makes it a shortest-path search.

A process in a hole is in no epoch, so its peers keep its payloads, and an overflow spoils nothing but the hole. A lost log is worse: the
peers did not know, and are spoiled until their next checkpoints.

A paused process wakes in an old segment. Demanding every segment that *spans* an instant would let one long pause break all the windows
during it. So a segment is demanded only where it has events, and only its waking needs the old epoch.

## Fencing

A host that is silent for `fence_after` leaves the roster, and a cluster does when no other has seen a cut from it for that long. Spans are
then partial. A fence discards nothing: if the promises come after all, the spans are sealed. So nothing hangs on the decision being
right, which is why it needs no agreement between clusters.

At first something did hang on it. Events that depended on a fenced host were called broken, and `pull --wait` gave up on them. Then a
test thawed a cluster's frozen recorders, which at once fenced everyone that they had not heard from, and a pull was refused a span that
was sealed a second later. Such events are now open; a recorder blames nobody for the time that it missed its own turns; and a cluster's
fence names the time that it has been silent since, so that anyone who has seen a later cut refutes it.

## Wrong guesses

Random fleets run against a twin that replays the truth one event at a time. It checks that whatever is sealed replays, that more evidence
never unseals, that withheld evidence never seals falsely, and that kills, pauses and lost checkpoints spoil nothing. All of these passed
the hand-written scenarios first.

| Guess | What showed it wrong |
|---|---|
| A summary's events are no later than its time | An agent that was down ships its backlog under its last promise. With one such summary withheld, a span was **falsely sealed** |
| Missing events last until the next stored one | A process that woke from a pause unsealed the time that it had slept through |
| A spoiled segment is in the way until it ends | Its end moves as evidence comes, and so did the seal; twice, in two ways |
| A gap spoils its segment from where the gap begins | Those who needed only what came before were sealed, and then not, once in 3,000 seeds |
| Consecutive missing events are one loss | Two losses with a pause between became one, which unsealed the pause; once in 6,000 seeds |
| A process with a lost beginning can be found further back | Not if its host's very first summary was the one lost: the span stayed open for ever |

The seeds that showed them run with every test; `go test ./internal/seal -seeds 6000` runs more.

One more came from reading the collector. A process that was born and died within one backlog summary was never mentioned again, so losing that
summary left no trace. It is now reported until a promise covers its exit.

## What it does not do

- A process whose *first* image is lost has nothing to replay from, and is a hole until its next.
- A cluster's chunks are only in that cluster. If it is lost for good, so are the windows from before that had not been pulled.
- A pull holds all its span's summaries in memory. [scale.md](scale.md) has what that comes to at 2,400 processes, and how listing and judging were made quicker since the table above.

## A cluster that forgets

A roster was trusted to be complete through its cut. When all three of a cluster's recorders came back on empty disks, the new roster was closed
through the present and had no members, and a window from before the loss was pulled as sealed with 8 of its 12 processes. It was found by reading, and
then provoked with an idle fleet, where no recorded read points at the missing hosts.

Refusing all time before a roster's first member would have refused the past whenever a new cluster is added. Instead each cluster's manifest, which
already listed the others' hosts for fencing, now keeps their whole rosters. A member that its own cluster has forgotten counts as fenced all along:
its time is partial, unless its promises turn up. Manifests grow by about 50 bytes for each host of the fleet.
