# N: output that waits for a terminal or a FIFO is stamped after it is written

State: partly fixed

**Found by** a review of the journal.
**How it showed.** A line that had waited for a terminal was stamped 52 ms after its reader had all of it, while the service's thread was held. Only its `pending` event came first.
**Cause.** A worker makes a blocking write, and the Output is recorded when that is collected. Linux has no `RWF_NOWAIT` for a FIFO, so after a second its write [became such a job too](B3-output-to-a-pipe-recorded-late.md).
**Fix.** For each try, the driver opens the FIFO again without blocking (`shim/live/pipe_output.go`). Its lines are then recorded first, as a pipe's are. That covers pipes on older kernels too.
**Tried.** Doing the same for a terminal [tore lines](QG1-lines-to-a-terminal-are-torn.md). Recording the whole line as it begins to wait would claim output that nobody may ever read.
**Test.** `TestOutputToAFullFIFOIsTriedWithoutBlocking` in `internal/shim/live`.
**Cost.** An `open` and a `close` for each line to a FIFO that is long or must wait.

**Left.** A terminal, and a FIFO that the service may not open. `TestKnownIssueALineThatWaitsForATerminalIsStampedLate` in `test/conformance` shows it.
