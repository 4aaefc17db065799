# O17: a lazy window has another order than the whole one

State: partly fixed

The omitted mark was false, and is fixed. The other order is not false, and no design ends it.

**Found by** [a comparison with `find`](../lazy-windows.md#how-it-is-checked): one history of four had the same events in another order, with times up to 6 ms apart.
**Cause.** A window raises a stamp where an untagged message, or a cause outside the record, shows it to be too early. A lazy window has too few logs to find every such cause. Events that its own messages join keep their order.

**No design gives equal orders.** Take a server that reads from a client with no tag, and a bystander whose line is stamped 1 ms after that read. In one fleet the client's write is stamped 1 ms before the read, and in another 3 ms after it.
The whole window must put the read after the write, so the two fleets have opposite orders. The logs of the server and the bystander are the same in both, so a window of only those has one order for both.
Equal stamps therefore need every log of the time. A window from `open` pays for that, and has them ([ordering.md](../ordering.md)). A history would first wait for [a minute's sweep](../whole-windows.md). Taking a stored order only when there happens to be one would make its answer depend on who had asked before.

**What a list claims** is that each event follows its causes, or is marked. That holds in a window of any processes: `TestAWindowOfSomeProcessesOrdersOrMarksEveryEffect` checks it against the true causes, and passed on 1,500 seeds.
Three of those showed that times can differ by far more than milliseconds. A read whose sender is left out rises after another process's write of the same bytes, once by 1.0 s. It gets no link.

**The mark.** `order_uncertain` goes by the logs that a window holds, and `state` on an opened window fetches one process. So it omitted a mark that a pulled window gave.

| Option | Outcome |
|---|---|
| Fetch every log of those seconds | It is the whole fleet's, for a question about one process. |
| Mark every such state | True, but a state would depend on how its window was fetched. |
| **A state has no mark** | Chosen. It lists nothing, so nothing can be listed later. `step` marks what `Next` and `Back` lead to, from all the logs, which it has fetched for that. |

**Tests.** That one, and `TestOnlyAWalkInTheStoredOrderHasItsMarks`.
**Left.** A read that no cache supplies is [rebuilt](../rebuilding-reads.md), but a sender that has no cache either still comes into a story's window, so [two reruns of one history](../reruns-at-full-size.md) can have other stamps.
The story's logs could be ordered alone, and joined with the images and frames of the larger window. But a window is cut after it is ordered, so the two end at different events, and the larger may lack the last reads of the other. That was not built. `TestKnownIssueAProcessHasOtherStampsWithoutItsPeer` shows the cause.
