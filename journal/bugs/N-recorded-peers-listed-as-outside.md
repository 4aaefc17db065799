# N: recorded peers are listed as outside peers

State: fixed

**Fix in 0.6.** `status` and `peers` pair connections by their clients' hosts and ports, through DNAT too ([membership.md](../membership.md)).
A whole window drops an address whose every connection and datagram is paired or [in doubt](N-sender-behind-snat-is-outside.md). A partial window or a part keeps a table from the seal, which sees every host's summaries.
**In 0.8.** The matching that this page describes was [removed](../peers.md). Its tests went with it.

**Test.** `TestPeersAreProvedOrDeclaredOnRandomNetworks` in `internal/seal`; `TestAnUnknownPeerDoesNotWithdrawAStoredSeal` and `TestAConnectionStaysWithTheHostThatHadItsAddress` there; `TestAServiceIsSealedUntilItLeadsToAMachineThatHasNotEnrolled` in `test/fleet`.

## Up to 0.5

**How it showed.** In a fleet whose every process was recorded, `outside_peers` named both ends of a connection that was made before the client's host had heard of the listener. A firewall that drops tags does the same.
**Cause.** The list came from the summaries, where any bytes with no tag count.
**Fix.** A window drops each address whose every connection was paired with another of its processes. `status` reads no logs, so a summary now names each connection that had no tags by a hash of its two addresses, and `status` drops an address if the other end of each is reported within 5 s. A read that lacks only its own tag does not count there.
**Tried.** These still list too much, never too little. Datagrams, and connections whose addresses are translated: their two ends share no name, so two recorded processes leave the same summaries as two that each talk to an unrecorded process on the other's host. Only their bytes differ, which `status` does not read. Also a host with over 256 such connections in a summary, a connection on which only one end saw untagged bytes, and one between two hosts over loopback. A part of a window, or a partial one, lacks some of the logs, and lists what the summaries do; using the new hashes there is left to try.
**Test.** `TestARecordedPeerWithNoTagsIsNotListedAsOutside` in `internal/query/inspect`, `TestStatusLeavesOutARecordedPeerWithNoTags` in `internal/host/collect`, `TestAConnectionWhoseOtherEndIsYetToBeReportedIsNotListed` in `internal/format`, `TestDeliveriesAreOrderedBehindAFirewall` in `test/fleet`
**Cost.** Format: a summary with outside traffic has a new field, of up to 10 bytes for each of 256 connections. [0.4 skips it](N-new-summaries-stop-earlier-nodes.md). A new outside peer at the address of a paired one is listed 5 s late. Reasoned.
