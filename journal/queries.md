# Asking questions of billions of events

A full window has 3.7 billion events, and decoding one takes about 170 ns. So anything that reads them all takes half a minute on 32 cores, and
anything that must answer in a second may not. [measurements-0.1.md](measurements-0.1.md#the-engineers-wait) has the results; this is why they are as they are.

## why

**The problem.** The sweep from A to B ([clock.md](clock.md)) decodes every process for as long as it runs. At full size, by the figures above, that is
half a second of CPU for each second of window, and it runs all the way to B whenever the answer is no.

| Option | Against |
|---|---|
| The same sweep, on all cores | A minute between two unrelated events is still a second. |
| An index of every read, left by `check` | Half a billion entries, a minute's wait for the first question, and a cache that can be stale. |
| Forwards, decoding only processes that heard from one already reached | Summaries list whom a process heard, not who heard it. Every table of every second must be read. |
| **Backwards from B, by the tables** | None found. |

Only the last was built. For each second of each process, the window's tables give the latest write that it read from each peer
([window-layout.md](window-layout.md)). If all of that second is in B's past, so are those writes, and nothing need be decoded. Only the second in which a process's part of the past
*ends* must be. So the search decodes about one second of each process that it meets, however far apart the events are. It goes a hop at a time, with
each hop's processes in parallel, and stops when it reaches A's. It finds the fewest hops; we then follow them forwards from A, so that the chain shown is the earliest along that path.

The way through the outside is the same search. The tables count the events that may tell or hear the outside. We take the last one that hears it in B's past,
and search back from all that told it before then.

The old sweep is kept as the twin: the benchmark checks every answer against it, and 900 further pairs of a real window agreed.

| Median and longest, s | Before | After |
|---|---|---|
| 120 processes, 15 pairs, 8 quiet cores, three runs | 0.09 to 0.11; 0.13 to 0.17 | 0.04 to 0.05; 0.06 to 0.07 |
| 2,400 processes at a fifth of the load, 3 epochs, 15 pairs, 32 quiet cores | not measured | 0.27; 0.35 |
| 2,400 processes at full load, one epoch, 8 cores | not measured | 0.19; 0.30 |

Not measured: twenty epochs. The worst pair is then one that is far apart and unrelated, which reads all 48,000 tables.

A chain of whole messages, as opposed to reads and writes, is now sought only near A: for 20 s among the path's processes, and for half a second among all.
Beyond that the proof itself is shown.

### Would a measured clock bound say `unknown` less?

`why` allows that two hosts' readings of the fleet's time may be 250 ms apart, and we thought that this was why it says `unknown` so often. Agents usually
agree within a millisecond or two. But all that a round trip can *prove* is half its length, since a link may be lopsided, and that is 90 ms across our clusters. Before
building that, we asked what it would gain, on pairs of a 120-process window that no message joins:

| Pairs up to this far apart | Pairs | `unknown` at 250 ms | at 90 ms | at 2 ms | at 0 |
|---|---|---|---|---|---|
| about 10 ms | 221 | 221 | 221 | 135 | 103 |
| 100 ms | 154 | 154 | 154 | 139 | 135 |
| 1 s | 12 | 12 | 12 | 11 | 9 |

Nothing. Gateways talk to customers all the time, so even perfect clocks leave most pairs a way round. We kept 250 ms; one who trusts their clocks has `--uncertainty`.
What would help is to stop treating the outside as one peer, and that takes knowledge that no log has.

## check

It used to keep the ends of every message of up to three epochs, which we put at 7 GB for the full fleet. But a cause is stamped before its effect. So it now advances all
processes through a slice of a few seconds, matches what they read against this slice and the last, and forgets. A write that is older, as after a cut link, is
read again from the log. A send that nobody has claimed, and a delivery with no send, wait three minutes for each other. Tests run every planted lie with slices of 15 µs too.

It is no quicker for each event: 340 to 420 ns of CPU, against 340 to 410 before. On a busy machine a third of that was decoding records, and a fifth unpacking payloads.
A real epoch of 10.8 million messages takes 7.6 s on 8 cores, which would be 38 s for twenty on 32 if it scaled perfectly.

**A wrong guess.** We sized slices by events alone. At 2,400 quiet processes that made them 19 s long, and it cost 770 ns an event and 3.5 GB. The likely cause is that
a slice's chunks no longer fitted the cache, and were unpacked again for each process. Slices are now bounded by bytes too. That did not help: at 3167ad9 such a window still cost 760 to 970 ns an event, and about 3 GB, so the cause is not known.

## A cold history

**The problem.** Bodies are not stored, so finding an id takes a replay, and one epoch of the full fleet takes about 2,000 s of CPU. Two minutes on 32 cores
is not quite two epochs, with nothing left for fetching.

| Idea | |
|---|---|
| Replay only the processes that the shipment touched | Not built. In a connected fleet, any process's past is everyone's within a second or so. |
| Find the id in the kept payloads first | Not built. It would give the time, but not behind TLS, and the replay is needed all the same. |
| An index of ids, made live | Not built. It would put payloads' contents into the recording path. |
| **Pull from just after one round of checkpoints to just after the next** | One epoch, where `--around` took two or three. |
| **Stop the replay once the text has been absent for 5 s** | About half, on average. |

The last is a real trade-off, so both ways are there. Stopping early verifies every question and every write that the history rests on, but never reaches the
checkpoint where memory is compared, and leaves nothing for `state` to start from. On 2,400 processes at a fifth of the load it took 22 and 17 s against 45 and 42, for
a third of the CPU. We made the thorough way the default, since the next thing that an engineer does is ask for a state, and made the other `--quick`. An epoch that is
wanted only to see that the story is over is always cut short.

**What failed.** The first version searched every segment that touched the pulled span. That took in the first seconds of the next epoch, which meant
restoring every process again; and if one process took its checkpoint late, the whole of the epoch before. At 120 processes two runs of three took 50 s, and the other 14. On the
full fleet it was killed for memory. It now goes by epochs, and the collector is as frugal as for `replay`.

What remains is luck. A story that begins just after a round of checkpoints, or a rough time on the wrong side of one, costs a second epoch.

## events and find

Logs are decoded on all cores, at most half a million records ahead of the merge. Replays go in rounds of 400 million events, so that answers
come as they are verified. Naming the peer of a client's first write used to read the whole window; it now reads a few seconds of that process's log, and failing
that asks the tables who heard from it.
