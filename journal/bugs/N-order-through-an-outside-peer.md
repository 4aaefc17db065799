# N: a cause that passes through an outside peer can be stored after its effect

State: open

**How it showed.** A client asked three clusters in turn, and waited for each answer. In three runs with no fault, 415 to 982 of 3,000 steps were stored just before one that caused them. This is what remains of [P2](P2-order-through-a-client.md), whose fix marks such events `order_uncertain` and leaves their order as it was.
**Cause.** No tag passes through an outside peer, so the order is that of the hosts' readings of the fleet's time, which differ by more than a short round trip.
**Tried.** Nothing that changes the order. Two runs, in which the client asks A first or B first, can leave the same logs if the clocks' errors differ, so no order that is computed from the logs is right for both. Holding each answer until the clocks' uncertainty has passed would order them, but that is far over the 2 ms that recording may add. Hosts that share a machine could share one clock.
**Test.** `TestKnownIssueStepsThroughAClientAreStoredOutOfOrder` in `test/promises`
**Cost.** None.
