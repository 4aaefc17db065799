# N: a heartbeat is linked to a later one, and a partial read is not ordered

State: fixed

**How it showed.** `TestRandomExecutions` compares windows with random executions whose causes are known: skewed clocks, lost tags, partial reads, resets, translated addresses, ports that are used again, stopped processes, absent hosts, run-ups and cuts. It found four faults.
**Cause.** A datagram that was written just before its writer's log begins was linked to the only equal one in that log. A new connection from a port that was used again was paired with the old server, whose log began with its end open. A read of part of a write got no order until some write had been read whole. Of two edges in a cycle that were equally sure, either was dropped.
**Fix.** A datagram that is read in the first 5 s of its writer's log, from a socket that is older than that log, gets order and no link. So does a read that no digest has confirmed. Ends are not paired [against the clocks](N-equal-contents-are-no-proof.md). The edge that needs more skew to be true is dropped.
**Test.** `TestADatagramIsNotLinkedToALaterEqualOne`, `TestAPortThatIsUsedAgainIsNotPairedWithItsOldPeer`, `TestAReadOfPartOfTheOnlyWriteFollowsIt` and `TestRandomExecutions` (`-model N` runs more seeds) in `internal/query/inspect`
**Cost.** `why` says `unknown` for an untagged datagram in the first 5 s of a run-up (reasoned).
**Checked.** The test had no bound on stamps in a window with a run-up. In 19 seeds of 1,500, one there is later than any clock, since a run-up's checkpoint rises with all that is stamped before it. That keeps the order, and adds at most the clocks' error once more; the test now holds it to that, and 3,000 seeds pass.
