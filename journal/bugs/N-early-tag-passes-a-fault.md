# A message that was tagged before its sender heard of a fault passes it

State: open

**Found by** a review of the limits that the documents admit.
**How it shows.** Such messages that are in flight or queued as a fault is applied are spared. A direct connection is not affected, since it begins with its sender's names.
**Cause.** These tags have the names only while the sender knows of a fault. The receiver has just a process id.
**Tried.** Nothing in code. Names in every tag would break the limit of 16 bytes. To fire on a nameless message would hit senders that the fault does not name. Agents could spread the ids of the named processes with the plan, which changes the protocol.
**Test.** `TestKnownIssueAMessageTaggedBeforeItsSenderHeardPassesAFault` in `internal/shim/live`
