# SD12: a retry over NATS went to the worker that had the first

State: fixed

**Found by.** A test that held verdicts against the same change made live.
**How it showed.** Six workers were a queue group on `orders.*`. Live, five retries in six reached another worker and booked twice. The verdict was `absent`, confirmed.
**Cause.** A new message was doubted only if recorded ones of that very subject had gone different ways.
**Fix.** It is a guess if the subscriber may share a queue group: a replica did not get the recorded message, or another connection got a subject that differs only in its ids. A `SUB` with no group in the log rules that out. For a new build's groups, one more message than was recorded is a guess.
**Test.** `TestANewMessageIsAGuessUnlessAQueueGroupIsRuledOut`
**Cost.** A retry to a queue group gets no verdict.
