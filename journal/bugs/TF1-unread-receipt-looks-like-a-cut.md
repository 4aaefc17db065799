# TF1: a receipt that nobody reads looks like a cut

State: fixed

**Found by** a test of the fix for TE2, against the same delay made live. It was never in a release.
**How it showed.** A true `cured` became inconclusive, beside a client that ignores its server's receipts.
**Cause.** Any write that was never read counted as held up. TE2's page named this cost, and took it for rare.
**Fix.** It does not count if its reader is a client that has made no read since the checkpoint. The first try demanded that the reader's last read had found nothing, and TE2's case failed again.
**Test.** A row of `TestALatencyThatTheRecordingDoesNotShowIsAGuess`.
**Cost.** A cut is missed if its only sign is a write to a client that has waited since before the checkpoint. One that reads for a while, and then stops, still looks like a cut.
