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

The unit is the segment. A suspect is one with a hit, or one that its host did not scan from end to end. Its two neighbours are searched too, since a text or a call may lie across a checkpoint.
Of the segment after those, the window holds only the checkpoint, against which memory is verified.

The stretch that is searched always includes the time that the user gave. Jumping to the hosts' nearest hit would be cheaper, but wrong when a nearer story is in a process that no host could scan.
The hosts scan the final stretch in one query, for a text may begin in one run and end in the next.

## Replaying alone

A frame of a host's cache is stored in the window as it is, and named by the part of the log that it belongs to. A read that is not in a frame is regenerated, so one lost frame runs its senders up to that second, and no further.
The planner joins the segments that need each other into groups, and runs one group to a core.

A replay that feeds readers from a cache no longer shows that senders and readers agree. So the planner gives each sender a 24-byte receipt for each cached read of its writes, and the sender checks it as it regenerates the write.
Sums for each pair of processes would take no memory, but would not name the first differing event.
