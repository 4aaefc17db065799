# P2: steps that an outside client ordered are listed in the wrong order, as fact

State: fixed

**How it showed.** A client asked three regions in turn, and `events` listed some steps before those that caused them.
**Cause.** No tag passes through an outside peer, so the order is that of clocks which differ by more than a round trip. The record cannot know better, and did not say so.
**Fix.** An event is `order_uncertain` if something came from outside, to it or to its recorded past, within the clocks' uncertainty of 250 ms. `events`, `find`, `history` and the three exports show that. It also covers any connection or datagram between recorded processes that has no tag (S2). The page says so in an event's panel, and `check` counts the deliveries whose order it could not check.
**Test.** `TestEventsThatMayBeStoredBeforeACauseAreMarked` in `internal/inspect`
**Cost.** Those commands decode every process's log for each 4 s in which they list something (reasoned). In a service with steady outside traffic most events are marked. Parquet has one more column.
