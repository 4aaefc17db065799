# A message that was tagged before its sender heard of a fault passes it

State: fixed

**Found by** a review of the limits that the documents admit.
**How it showed.** Such messages that are in flight or queued as a fault is applied are spared. A direct connection is not affected, since it begins with its sender's names.
**Cause.** These tags have the names only while the sender knows of a fault. The receiver has just a process id.
**Tried at first.** Nothing in code. Names in every tag would break the limit of 16 bytes. To fire on a nameless message would hit senders that the fault does not name. Agents could spread the ids of the named processes with the plan, which changes the protocol.
**Fix.** `apply` spreads the ids of the fleet's processes with the fault, and the receiver looks a nameless sender up. If it is not listed, the fault's reach is reported as unknown; see [orders.md](../orders.md).
**Test.** `TestADatagramThatWasTaggedBeforeItsSenderHeardIsHitOrReported` in `internal/shim/live`; `TestAFaultFiresOnAMessageThatWasTaggedBeforeIt` in `test/fleet`
