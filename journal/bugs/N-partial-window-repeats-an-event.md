# N: a partial window can repeat an event of the window before it

State: fixed

**Found by** reading what the fix of [two windows that disagree on a cut](N-two-windows-disagree-on-a-cut.md) left.
**How it shows.** A process reads a message just before a cut, and prints. The sender has a gap from the cut on, and a third host's stamps are a second ahead. Both windows list the line.
**Cause.** No gap describes a run-up, so a process whose gap begins by a window's start is taken to be absent before it too (`Manifest.firstLacked`). Reads from it are then ordered by the clocks, which raises them across the start.
The window before has no gap, and does not raise them.
**Options.** To ignore that gap, or to stop its raises at the start, can store an effect before its cause. Storing the raises near a cut with the seal seemed the only other way. But the order and the listing need not have one answer.
**Fix.** The event keeps its raised stamp, and is marked as run-up. A partial window in which something has risen past the start pairs the logs near there again, with no absent processes, and only what still rises is its own (`Process.RunsUpTo`).
**Test.** `TestAGapBringsNoEventIntoAWindow` in `internal/query/inspect`.
