# S2: without tags, a delivery can be stored before its send

State: fixed

**In 0.6.** Ends that cannot be paired are ordered by measured clocks, and stay marked, with no sender named. A pull reads on to a watermark, so it sees a dial however far ahead that is stamped. See [clock-bounds.md](../clock-bounds.md). Test: `TestCausesThatNoTagCarriedBetweenMachines` in `internal/query/inspect`, and `TestADialFarAfterTheCutIsSeenIfTheClocksWereMeasured` there.

The rest of this page is as of 0.5.

**How it showed.** On a connection between two recorded services that had no tags, three windows of five had such a delivery.
**Cause.** Only tags move a reader's clock past the writer's.
**Fix.** When a window is written, package `pairing` matches the two ends by the connection's number, by addresses, or, [for order alone](N-equal-contents-are-no-proof.md), by contents that no other connection has, and each read with a write by byte offsets that the writes' digests confirm. Checkpoints now hold each stream's byte counts. It raises the stamps as the tags would have, before the cut is made, so an event whose cause is after the cut falls after it too. `why`, `peer`, `check` and the links between messages follow the pairs. A rerun starts from the corrected order, and still takes both ends for outside peers.
**Tried.** These stay unpaired, and between machines are `order_uncertain`: equal datagrams from one port; equal connections whose addresses are both translated, or ones whose reads never coincide with a write; and a connection that 0.2 recorded from before the window, whose offsets no log has. No order is always right for the equal ones. Say that A sends the same bytes twice, and B reads them once. In one run the first was lost, so the read follows the second write. In another the second was lost, and A sent it because an outside client had heard of B's read, so the read precedes it. With different errors in the clocks, both leave the same logs. Two equal connections can change places in the same way. Refusing both would refuse every heartbeat that lost a tag. If none was lost, the nth read of equal datagrams follows the nth write; but one that is duplicated, or peeked at, would then raise stamps by a whole period, so that is not used.
At the cut, a connection that was dialled after it is seen only if that is stamped within 250 ms of it, plus the error that [agents report of their clocks](N-faulty-clock-is-not-marked.md). It remains for a clock whose agent does not know that it is wrong. Such a read is listed as from outside, and marked. To be sure, every `pull` would have to wait for 5 s more of sealed time, which was not built, since it would delay every window.
**Test.** `TestUntaggedReadsFollowTheirWrites`, `TestDoubtfulEndsAreNotPaired`, `TestTheCutIsClosedOverAnUntaggedWrite` and the others in `internal/query/inspect/paired_test.go`; `TestADialFarAfterTheCutIsSeenIfItsAgentReportsTheClock` in `internal/query/inspect`; `TestDeliveriesAreOrderedBehindAFirewall` in `test/fleet`; for what remains, a test that was expected to fail, a test that was expected to fail and a test that was expected to fail in `internal/query/inspect`
**Cost.** `pull` and `record` decode every log, up to five times, and if any stamp rises they hold [some bytes for each message](N-pairing-holds-every-message.md) meanwhile (reasoned; see N-order-through-an-outside-peer for measurements). `pull --part` does this only at the window's ends. Format: 16 more bytes for each descriptor in a checkpoint's record; a window with corrections is of version 3, which 0.2 refuses. An event's time can differ between two windows, near their ends. With a clock that is reported wrong, `pull` waits for that much more sealed time.
**Checked.** Adjacent windows, parts, repeated pulls, strangers with equal bytes, and memory. That found [events in no window](N-restamped-event-in-no-window.md), [pulls that differ](N-restamping-differs-between-pulls.md), [false pairs](N-equal-contents-are-no-proof.md) and [unbounded memory](N-pairing-holds-every-message.md). Behind a firewall and in Larkspur, eight adjacent windows then listed each event once, parts merged to the whole, and two pulls were the same. A rerun of a connection that never had tags lists both ends as assumed; its [`diff` was wrong](N-diff-behind-a-firewall.md). The firewall test passed 20 times of 20 beside load. A review read the longer look past the cut, and found that honest hosts, killed and paused, report no error that would widen it.
