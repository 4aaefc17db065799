# P2: steps that an outside client ordered are listed in the wrong order, as fact

State: fixed

**How it showed.** A client asked three regions in turn, and `events` listed some steps before those that caused them.
**Cause.** No tag passes through an outside peer, so the order is that of clocks which differ by more than a round trip. The record cannot know better, and did not say so.
**Fix.** An event is `order_uncertain` if something came from outside, to it or to its recorded past, and another process then had a way out that is stamped after the event, within the clocks' uncertainty of 250 ms, and does not follow on what came. The second condition is dropped for a lost tag, at the window's ends, and in a window that is incomplete or has over 64 processes (512, if all are on one machine, where [its clock decides](N-order-through-an-outside-peer.md)). `events`, `find`, `history` and the three exports show that. It also covers any connection or datagram between recorded processes that has no tag (S2). The page says so in an event's panel, and `check` counts the deliveries whose order it could not check.
**Test.** `TestEventsThatMayBeStoredBeforeACauseAreMarked` and `TestOrderIsCertainWhereNoCauseCanBeListedLater` in `internal/query/inspect`
**Cost.** Those commands decode every process's log twice for each 4 s in which they list something (reasoned). Where several processes have steady outside traffic, most events are marked. Parquet has one more column.
**Checked.** The first fix marked 99% of the events of Larkspur under load (12 processes, three gateways). The mark now needs a way out in another process: 75% are marked, since the gateways do answer within 250 ms of each other. Services that only log have none.
