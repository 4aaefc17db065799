# N: an event that is restamped past a cut can be in neither of two adjacent windows

State: fixed

**How it showed.** In invented logs, a server read and printed just before a cut what a client wrote just after it, and then took a checkpoint or exited. The first window left those events out, and the next did not hold their segment. Also, a stream that something in between had reset up to 250 ms before a cut took all its reader's later events out of the window. And `check` called a window damaged if a stamp rose from before a hole in the run-up to after the start.
**Cause.** [The pairing](S2-delivery-before-send-without-tags.md) raises stamps, but a window's segments are chosen by the recorded ones. For the reset, it guessed at a hang-up after the cut.
**Fix.** A pull also plans the segments of the 5 s of sealed time before its start, and pairs their logs. If that raises other events into the window, the window holds those segments too; otherwise it is unchanged. The guess is gone: a hang-up is taken from the logs that follow the cut, which a pull [now waits for](N-restamping-differs-between-pulls.md). `check` accepts a gap that a hole before the window explains.
**Test.** `TestAnEventThatRisesPastACutIsInTheNextWindow`, `TestAResetJustBeforeTheCutIsInTheWindow` and `TestAStampMayRisePastAHoleInTheRunUp` in `internal/query/inspect`; `TestAPullLooksBackOverACheckpointJustBeforeIt` in `internal/store/catalog`
**Cost.** A pull that starts within 5 s after a checkpoint or an exit, as each of `history`'s does, fetches and decodes the logs of one more epoch, and seldom keeps that epoch (reasoned). Once the time before its start has expired, a pinned span is pulled without this.
