# O17: a lazy window has another order than the whole one

State: open

**Found by** [a comparison with `find`](../lazy-windows.md#how-it-is-checked): one history of four had the same events in another order, with times up to 6 ms apart.
**Cause.** A window raises a stamp where an untagged message, or a cause outside the record, shows it to be too early. A lazy window has too few logs to find every such cause. Events that its own messages join keep their order.
**Why it stays.** Equal stamps need every log of the time, which is what a lazy window exists not to fetch. Ordering by the corrected clocks alone would be the same in every subset, but could put an effect before its cause in the whole window. Neither was built, for lack of time.
**Since.** A window from `open` does not have it: its plan is stored already ordered, and each extension takes its stamps and links from there ([ordering.md](../ordering.md)). A history could do the same, but would first wait for a whole minute of the fleet to be ordered.
[Ordering by host](../whole-windows.md) does not change that: the sweep alone is about a minute. Taking a stored order only when there happens to be one would make a history's answer depend on who had asked before.
The mark `order_uncertain` also goes by the logs that a window holds. So `state` on an opened window, which fetches one process, can lack it where a pulled window has it.
**Test.** `TestKnownIssueAProcessHasOtherStampsWithoutItsPeer` is expected to fail.
