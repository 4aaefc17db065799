# N: with no tags, a run-up can hold an effect before its cause

State: fixed

**In 0.6.** What passed through a log that the window lacks is ordered by measured clocks, as it already was on one machine. See [clock-bounds.md](../clock-bounds.md). Test: `TestCausesThatNoTagCarriedBetweenMachines` in `internal/query/inspect`.

The rest of this page is as of 0.5.

**How it showed.** `TestKnownFaultFirewall` at ef090e5, with seed 359929673. In one of eight windows, a line of the run-up was stored 118 µs before a cause on another machine. Both were marked `order_uncertain`, and `why` said `unknown`. The window's own time was in order.

**Cause.** The cause passed through a third process, just before that one's first checkpoint in the window. Its read and its write are therefore not in the window, so [pairing](S2-delivery-before-send-without-tags.md) has nothing to join the two events by. The first machine's stamps led by 1.4 ms.

**With tags,** or on one machine, the same shape had [other causes](N-raise-dropped-in-a-run-up.md), which are fixed. One case stays open between machines: if two events each wait for the other's raise through a log that begins later, and no shared clock says which came first, their stamps decide. That is reasoned, and has not been seen.

**Tried.** The cause was traced in the stored window, and reduced to the test, which passes if the third process takes its checkpoint first. No fix was built. One that uses only the window was ruled out on that window's events: a checkpoint's byte counts show which writes it follows, but placing every read of earlier bytes after the checkpoint makes a cycle, since such a reader had already answered.
What to try next: have `pull` read the logs of the epoch before the run-up, where a connection has no tags, and pair with those too. The same gap then moves to the start of that epoch, which is not listed.

**Test.** a test that was expected to fail in `internal/query/inspect`

**Cost.** None.
