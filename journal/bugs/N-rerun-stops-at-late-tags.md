# N-rerun-stops-at-late-tags: a rerun stops a connection whose tags began late

State: fixed

**How it showed.** Three connections had no tags for their first half second. A delay of 1 ms in that time left 125 of 7,265 deliveries, and listed three reads as unanswered.
**Cause.** A read from before the tags named no write, so the rerun stopped the stream there.
**Fix.** If the logs have both ends from their start, and a later read names its write, the earlier reads took the earlier writes' bytes in order. They are treated like reads whose tags were lost. The same rerun has 7,269 deliveries, and nothing is unanswered. Without such a later read, or if an end is older than its checkpoint, the stream still stops and is listed as unanswered.
**Test.** `TestARerunCarriesAConnectionWhoseTagsBeganLate` in `test/conformance`
**Cost.** None.
