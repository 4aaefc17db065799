# N: output that waits for a terminal or a FIFO is stamped after it is written

State: fixed

**Found by** a review of the journal.
**How it showed.** A line that had waited for a terminal was stamped 52 ms after its reader had all of it, while the service's thread was held. Only its `pending` event came first.
**Cause.** A worker makes a blocking write, and the Output is recorded when that is collected. Linux has no `RWF_NOWAIT` for a FIFO, so after a second its write [became such a job too](B3-output-to-a-pipe-recorded-late.md).
**Tried.** Opening the file again without blocking, for each try. For a terminal that [tore lines](QG1-lines-to-a-terminal-are-torn.md), and for a FIFO it [dropped the service's locks](QT1-reopened-fifo-drops-a-lock.md). Recording the whole line as it begins to wait would claim output that nobody may ever read.

**Fix.** The stamp cannot be made right, so the line is an interval. It is marked `order_uncertain`, with `waited_from`, the time of its `pending` event. It counts as a held call for all that time, so another process's possible effects are marked, and `why` says `unknown` where it said `concurrent` (`query/inspect/waiting.go`).
The two events are paired from the log, and not by a new field, so recordings of every release gain this. Waits under 50 ms are within every interval already.
**Tests.** `TestALineThatWaitsForATerminalIsMarkedBackToItsStart` in `test/conformance`, and `TestALineThatWaitedMayHaveCausedWhatIsStampedBeforeIt` in `internal/query/inspect`.
