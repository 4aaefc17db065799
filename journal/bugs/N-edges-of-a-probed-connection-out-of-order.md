# The edges of a connection that only a probe finds were applied out of order

State: fixed

**Found by** reading the code, while the comparing of streams was moved to [holders](../whole-windows.md).
**How it showed.** An untagged read could keep a stamp before its write's, and its process's raises were stored out of order.
**Cause.** Connections are matched in two passes, and the second takes those whose reads divide or join the writes. Each pass appended its edges to one list for the process, which the sweep takes to be in order of event.
So it needed one process with connections of both kinds, and a writer whose stamps were ahead.
**Fix.** The second pass's edges are merged with the first's.
**Test.** `TestTheReadsOfAConnectionThatOnlyAProbeFindsAreRaisedInTurn` in `internal/pairing`.
