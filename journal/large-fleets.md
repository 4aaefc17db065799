# What a host costs its recorders, and `status` at 1,000 hosts

## The problem

Once clocks were measured, agents and recorders used 1.7 times the CPU of 0.5 in the production profile. A recorder's profile had `Put` at 8%, and the rest in serving small calls and in waking up.
And `status` read and judged over a minute of every host's summaries three times: in the client, again on a recorder that stored the seal, and once more for the peers.

## Fewer calls

An agent made about 47 calls a second, of which 36 read a clock.

| Change | By the count of calls |
|---|---|
| Frequent exchanges with one recorder, the same for all hosts, and one a second with the others | 36 exchanges a second become 14. Taking the three in turn would have widened every interval. |
| Exchanges on one kept connection, with no HTTP | None of those is a call. |
| No bursts over a link of over 20 ms | A recorder among nine makes 48 exchanges a second, and not 96. |
| The publisher polls at ever shorter intervals until its turn | About 15 calls a second to a group, and not nine for each summary. |
| No `Has` for chunks that a quorum has just synced | A flush takes 6 calls, and not 9. |
| An agent's timers fall on the same instants | About 10 wake-ups a second, and not 35. |
| A large cluster's hosts rejoin once a second between them | Each join stores and returns the whole roster. |

They were timed only together. With 240 processes on 48 hosts, in one run of each on 32 cores, agents went from 5,706 to 4,292 µs a request, and recorders from 3,826 to 2,418. Other work on the agent lies between those two builds.
In three earlier runs 0.5 took 2,679 to 3,242 and 1,912 to 2,263, and it had no payload cache. With 1,000 synthetic hosts, recorders went from 1.4-1.7% of a core for each host to 1.0-1.25%, though the latter also sealed all the time and copied to an archive.

Not built: a flush's logs and its summary in one call. A peer could copy the summary before the chunk, and it would then be on a quorum with its chunk on one disk.
Nor is there one stream for all calls. The recorder's profile is now flat: `Put` is 18%, decoding 11% and the collector 8%, and HTTP outside its handlers, which a stream would save, about 15%.

## Sealing incrementally

| Option | Why not, or why |
|---|---|
| Trust a stored seal for the segments that began before it | It needs no state. But a fleet of 2,400 processes is seldom sealed as a whole. |
| Keep the summaries warm, and judge them all each time | The judging is most of the cost. |
| **Pass each verdict's findings on segments to the next** | Chosen (`seal/carry.go`). A verdict then reads 17 s of summaries, whatever the epoch's length. |

A carry holds only what no later evidence can change. If that leaves any settled time open, the recorder makes a full verdict. In 400 of `internal/seal`'s storms, 72% of the turns were incremental, and none sealed an instant that the full verdict did not.

One recorder does this, from 100 hosts on, and stores a digest of who holds the seal back. `status` uses it if every cluster has a fresh one, and otherwise judges as before. At first that meant under 4 s old. At full size a turn took 3 s, so three calls in four found none. A digest now also lasts for 2.5 times its turn, up to 15 s in all; that gain was not measured. So a small fleet pays nothing while nobody asks.

| `bench status`, 1,000 synthetic hosts on 32 cores; each run's median | Before | After |
|---|---|---|
| `status`, s | 7.1, 7.0, 4.0 | 0.53, 0.22, 0.26 |
| Seal lag as it reports it, s | 9.7, 11, 7.0 | 7.2, 4.5, 4.1 |
| CPU stolen from the machine, % | 2, 13, 0 | 30, 0, 4 |

Those fleets were under a minute old, which favours the first column. The last synthetic host ships a second later than a real one would.

## The archive

Its [packs](archive.md#packs) needed no change. In the three later runs above, with a mock bucket 50 ms away, it was 10, 6.8 and 7.8 s behind at the median and 17 s at most, at 48, 46 and 143 MB/s.

## What is left

- `pull`, `history` and `windows` still read every host's summaries of the time that they judge. The index by host would let a lazy window read only its own, given a stored verdict for each process.
- Another recorder takes over the sealing only after 15 s for each place in the list. Meanwhile `status` is slow, and right.
- Every cut stores the whole roster, and every agent keeps a file for each listener of the fleet.
- An idle agent still wakes ten times a second, and flushes once. [node-costs.md](node-costs.md) has the later work on calls and wake-ups.
