# A rerun did not report the traffic that a fault spared

State: fixed

**Found by** a review of the limits that the documents admit.
**How it showed.** `rerun --faults` with a `from` passed over input that had no tag, and said nothing. Live, such a fault is refused or fails.
**Cause.** The simulated kernel takes input with no named sender for the outside's.
**Fix.** Before the run, each fault that names a sender is tried on the recorded input that may be from a recorded process, and that the rerun does not name. A match is listed as a guess, at its first event.
**Test.** `TestAFaultThatMaySpareAnUnnamedSenderIsAGuess` in `internal/rerun/simkernel`
**Cost.** One pass over a receiver's log for each such fault.
