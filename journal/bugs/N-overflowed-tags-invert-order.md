# N-overflowed-tags-invert-order: after a pause, reads are stored before their writes

State: fixed

**In 0.6.** Equal datagrams whose tags are lost are ordered by measured clocks, and stay marked, with no sender named. See [clock-bounds.md](../clock-bounds.md). Test: `TestCausesThatNoTagCarriedBetweenMachines` in `internal/query/inspect`.

The rest of this page is as of 0.5.

**How it showed.** Under `up`, servers were stopped for 4 s while clients whose clocks were a second ahead went on writing. 4,554 of 84,000 messages were then stored as read before they were written (all marked `order_uncertain`). 0.1's tags could not be lost.
**Cause.** The UDP socket for tags overflowed. It holds about 20,000, or about 500 for a process without `CAP_NET_ADMIN` under the usual `net.core.rmem_max`. A read with no tag was stamped by its own clock alone.
**Fix.** Such a read is stamped after the next tag of its stream, or its end. If there is none, the reader asks a writer on its own machine to repeat its last tag. Failing that, and whenever the socket is found to have overflowed, the clock moves to that of the fastest recent peer (`live/lost.go`). The same run now has no inversion. That last step is an estimate, good to the time that a tag takes to arrive, and it knows nothing of a peer that has sent no tag lately. So when a window is written, each such read of a stream is linked to its write by its byte offset, and restamped ([S2](S2-delivery-before-send-without-tags.md)). So is a datagram that was sent just once. Equal datagrams cannot be told apart: on one machine its monotonic clock orders them, and between machines they keep the estimate, and are marked, for longer if [a clock is faulty](N-faulty-clock-is-not-marked.md).
**Tried.** Nothing is left for equal datagrams between machines. A run in which the read took the later one, and a run in which it took the earlier one and led, through an outside client, to the later one, leave the same logs and need opposite orders (see S2). Only the lost tag differs, and to wait for it to be sent again would hold the read for a round trip or, if the sender is stopped, without limit.
**Test.** `TestAReadIsAfterItsWriteThoughTheChannelOverflowed`, `TestALaterTagOrdersAReadWhoseOwnIsLost` and `TestALostTagIsAskedForAndRepeated` in `test/conformance`; `TestReadsWhoseTagsWereLostAreLinked` and, for what remains, a test that was expected to fail in `internal/query/inspect`
**Cost.** A read whose tag is lost may now wait 1 ms on one machine too, under the same limit as between machines (reasoned).
**Checked.** The pairing hid whether the reader still estimates its peer's clock, so the test of the overflow now reads the stamps as recorded. A datagram could be [linked to a stranger's](N-equal-contents-are-no-proof.md).
