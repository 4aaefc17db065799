# N: a partial window can repeat an event of the window before it

State: open

**Found by** reading what the fix of [two windows that disagree on a cut](N-two-windows-disagree-on-a-cut.md) left.
**How it shows.** A process reads a message just before a cut, and prints. The sender has a gap from the cut on, and a third host's stamps are a second ahead. Both windows list the line.
**Cause.** No gap describes a run-up, so a process whose gap begins by a window's start is taken to be absent before it too (`Manifest.firstLacked`). Reads from it are then ordered by the clocks, which raises them across the start.
The window before has no gap, and does not raise them.
**Why it is open.** To ignore that gap can store an effect before its cause. The raises near a cut would have to be stored with the seal; see [closing-cuts.md](../closing-cuts.md).
**Test.** `TestKnownIssueAGapAtAWindowsStartRepeatsAnEvent` in `internal/query/inspect`.
