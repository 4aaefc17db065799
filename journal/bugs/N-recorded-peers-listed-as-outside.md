# N: recorded peers are listed as outside peers

State: partly fixed

**How it showed.** In a fleet whose every process was recorded, `outside_peers` named both ends of a connection that was made before the client's host had heard of the listener. A firewall that drops tags does the same.
**Cause.** The list came from the summaries, where any bytes with no tag count.
**Fix.** A window drops each address whose every connection was paired with another of its processes.
**Tried.** What is left is `status`, which reads no logs, and so cannot pair; a part of a window, or a partial one; and untagged datagrams. Those list too much, never too little. The address alone cannot decide, since a recorded host may run outside peers too: two recorded processes that talk with no tags leave the same summaries as two that each talk to an unrecorded process on the other's host. Left to try: list each untagged connection's two ports in the summaries, which would then grow with the number of connections.
**Test.** `TestARecordedPeerWithNoTagsIsNotListedAsOutside` in `internal/inspect`, `TestDeliveriesAreOrderedBehindAFirewall` in `test/fleet`; open: `TestKnownIssueStatusListsARecordedPeerAsOutside` in `internal/format`
**Cost.** None.
