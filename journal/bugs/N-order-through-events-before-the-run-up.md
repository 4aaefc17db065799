# N: with no tags, a run-up can hold an effect before its cause

State: open

**How it showed.** `TestKnownFaultFirewall` at ef090e5, with seed 359929673. In one of eight windows, a line of the run-up was stored 118 µs before a cause on another machine. Both were marked `order_uncertain`, and `why` said `unknown`. The window's own time was in order.

**Cause.** The cause passed through a third process, just before that one's first checkpoint in the window. Its read and its write are therefore not in the window, so [pairing](S2-delivery-before-send-without-tags.md) has nothing to join the two events by. The first machine's stamps led by 1.4 ms.

**With tags.** A mild storm on one starved machine (seed 518933172, at d360828) had the same shape in two windows, by 52 ms, and marked. There the cause had been restamped, and [the raise](N-restamping-inverts-a-run-up.md) did not reach the read from the third process.
A window that held that process's events was in order. Why the raise stopped was not traced; its edge may have been dropped to break a cycle. The test below does not show this form.

**Tried.** The cause was traced in the stored window, and reduced to the test, which passes if the third process takes its checkpoint first. No fix was built. One that uses only the window was ruled out on that window's events: a checkpoint's byte counts show which writes it follows, but placing every read of earlier bytes after the checkpoint makes a cycle, since such a reader had already answered.
What to try next: have `pull` read the logs of the epoch before the run-up, where a connection has no tags, and pair with those too. The same gap then moves to the start of that epoch, which is not listed.

**Test.** `TestKnownIssueACauseThatWasRelayedBeforeACheckpointIsUnordered` in `internal/inspect`

**Cost.** None.
