# N: the test of a damaged spool did not make sure that anything was lost

State: fixed

**How it showed.** Found by a developer's run of the tests. `TestALossIsOwnedUpTo/the_spool_is_damaged` failed once on a loaded machine: no summary told of a loss.
**Cause.** The test zeroes the third quarter of the spool, at any moment after the first flush. If the agent was killed in a large flush, that quarter can lie after the last summary. Those bytes are still in the ring, so nothing is lost, and the agent rightly reports nothing. This is by reading; the failure did not come again. Damage that does reach a summary, or anything before one, was reported in every run.
**Fix.** The test waits until the spool holds over four times what may have been shipped, and the ring is empty. Its checks are unchanged. A new case cuts off the end of the spool.
**Test.** The same, which passed 40 runs of 40 beside other load.
**Cost.** None.
**Checked.** By a reader who did not write the change, against 6de79c9. The checks are the same, but an empty ring left no event from after the loss for them to compare. The service now also works while the agent is dead; that passed 20 runs of 20. A kill in the middle of a flush is left to `TestNothingIsLostAsNodesAreKilledAndFrozen`. The same reader found `TestAServiceWithNoAgentInAnotherNamespaceIsAHole` as strict as it was: one later second must still have all six holes, and none on the host that had no such traffic.
