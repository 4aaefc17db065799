# SD6: `test` failed a fix that sends an `Idempotency-Key`

State: fixed

**Found by.** A test that held verdicts against the same change made live.
**How it showed.** The fixed build got the two replies that were recorded with no such header, and `test` exited 1.
**Cause.** A request was matched with a recorded one by its method, target and body.
**Fix.** A header that is new, gone or different makes the reply a guess, but for those of the transport and of tracing. The guess names the headers, so one whose value is random in the baseline too does not count.
**Test.** `TestARecordedReplyIsAGuessForARequestWithOtherHeaders`
**Cost.** Such a fix is inconclusive. For a file of 0.8 or earlier, only the headers' names count.
