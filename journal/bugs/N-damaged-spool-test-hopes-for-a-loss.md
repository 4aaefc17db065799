# N: the test of a damaged spool did not make sure that anything was lost

State: fixed

**How it showed.** `TestALossIsOwnedUpTo/the_spool_is_damaged` failed once on a loaded machine: no summary told of a loss.
**Cause.** The test zeroes the third quarter of the spool, at any moment after the first flush. If the agent was killed in a large flush, that quarter can lie after the last summary. Those bytes are still in the ring, so nothing is lost, and the agent rightly reports nothing. This is by reading; the failure did not come again. Damage that does reach a summary, or anything before one, was reported in every run.
**Fix.** The test waits until the spool holds over four times what may have been shipped, and the ring is empty. Its checks are unchanged. A new case cuts off the end of the spool.
**Test.** The same, which passed 40 runs of 40 beside other load.
**Cost.** None.
