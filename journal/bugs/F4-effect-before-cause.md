# F4: a message arrives before it is published

State: fixed

**How it showed.** A subscriber got messages from an unrecorded broker a second before they were published, and nothing was listed.

**Cause.** An outside server was doubted only if it was asked other things, or in another order.

**Fix.** It is also listed when it says something before it has been sent all that it had been by then. What a broker would really have done cannot be known from the record.

**Test.** `TestWhatABrokerPassesOnBeforeItIsPublishedIsListed` in `internal/rerun/simkernel`

**Cost.** None.

**Checked.** The case passes, and the test fails with the fix disabled.
