# Copying pinned time to a second cluster

## The problem

A pin says that a window will be there. With no archive, all three copies of a cluster's part were on one site, and a window needs every cluster. That was the one way left to lose confirmed data ([O1](bugs/O1-lost-pin-is-listed-as-held.md)).

## What to copy, and where

| Option | Verdict |
|---|---|
| The pin's planned window | It serves one request. A shorter span, `--process` and a host that returns later each need the summaries. |
| Give the archive a driver that keeps its objects on another cluster's recorders | Its marks say "all through this time", and it never deletes. Every look would read them, and a cluster that is down would be an archive that is unread, so healthy clusters' time would wait. |
| Copy back to a rebuilt cluster, and leave readers alone | A region that is gone is never rebuilt. |
| A list of ids for each pin, which tells the holder what to keep | About 9 million ids for a pin at full size, and alerts' pins overlap. |
| **The items that the sweeper keeps, as they are, with the summaries under another topic** | Chosen. One rule (`pinnedItems`) decides what is kept, what is copied, and what the holder keeps. It was already tested against what a pull reads. |

Only the last was built. Chunks are named by their hash, so a binary that the holder has is not sent.

## Evidence

A mark has the cluster's manifest, and the pins for which all that it vouches for is copied. The copier reads its own disk, which may be behind, so it first compares what it sent with a quorum's listing.
Judging each pin from its copy alone would be stronger, and would cost `pin list` 1,260 core-seconds for 20 minutes at full size.

The first version trusted its memory of what it had sent for as long as the holder's mark was its own. A holder that is emptied during the first copy has no mark to lose, and would have been given one for data that it lacked. Each turn now asks after the last batch.

## Reading

The mark's manifest vouches for all time, and the copy has little of it. If it stood in for a cluster that is merely cut off, unpinned time would have gaps where it should have waits. So it does that only for a span within its pins.
Beside recorders that answer it is only more evidence, and is read if they may have been rebuilt or restored. A healthy fleet reads nothing more.

The first run on real programs found two faults. `windows` listed the margin around a pin as sealed, from the copy, and `pull` refused it, since it looked for a copy only within a pin. And a rebuilt cluster cannot confirm a pin of time that it has lost, so the window would have expired with `keep_for`.

## The default

No document promised that data stays in its region: any recorder already reads every cluster's summaries, and `pull` fetches from all. Recorders have no key to the chunks. So copying is on, and `local_pins` turns it off. With an archive it is needless.

## What it costs

`BenchmarkCopyingAPin` has six real recorders in one process, on loopback and a file system in memory, at a load of 140. A GiB was marked as copied 8.2 s after its pin, of which up to 2 s is the wait for a turn: 130 MB/s for one group. That is one run, before the bound below, and no long link was tried.
On real programs, `pin add` of four seconds that had just ended took 12 s, most of it waiting for the 10 s that follow a window. With all of one cluster's recorders destroyed, that window was pulled in 3.5 s, and replayed exactly.

A pin keeps 17 minutes on each side, and all of that is copied, since the logs that close a cut can lie anywhere in it. At the full size's 11.5 GB a minute, a pin of 20 minutes sends 620 GB, and an alert's about 450 GB (estimated, not run).
So each group's rate is now bounded at 32 MiB/s, which is about twice what it ingests. To copy only the chunks that the pin's plan needs would send a third as much. It was not built: a group cannot tell by itself what another cluster's overdue checkpoint or silence needs of it, and short epochs have no stored plans.

The first version counted copies as one host on their holder, and we wrote that they could not fill it. [They could](bugs/TJ4-copy-of-a-pin-stops-sealing-and-outlasts-it.md). The same test found that [the listing took a copy for the original](bugs/TJ1-pin-list-hides-that-only-a-copy-is-left.md), and that [a new config hid it](bugs/TJ3-adding-an-archive-hides-a-pins-only-copy.md).

## What is left

- A rebuilt cluster does not get its part back, so that has one site again. `pin list` says `only as a copy`.
- The last summary of a host that fell silent over 17 minutes before a pin is not copied. A pull of some processes from the copy must then allow for that host having run any of them.
- The copier reads all of its disk's summaries when the pins change, as the sweeper does. On a full disk that delays a new pin's copy by minutes.
- A chunk that only its own recorders have lost is fetched from the copy by a pull, but `windows` lists its time as lost.
