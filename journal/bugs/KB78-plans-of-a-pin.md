# KB78: a pinned incident opens slowly, and one lost chunk has all time judged afresh

State: partly fixed

**Found by** a review of the journal.

**How it showed.** A pin's stored plans expired with the time around it. And while any chunk was listed as lost, no stored plan was used at all.

**Cause.** The sweeper kept only summaries and chunks for a pin. `isPlain` asked whether any chunk was lost, and not whether that time needs it.

**Fix.** A pin keeps the plan of each epoch that ends within it. A plan stands unless its time may need a lost chunk, and a partial window does without those that are listed.

**Test.** `TestAPinKeepsThePlansOfItsTime` in `internal/store/recorder`, and `TestThePlansOfPinnedTimeStandOnceOtherTimeHasExpired` in `internal/store/catalog`; open: `TestKnownIssueTheEndsOfAPinHaveNoStoredPlan`.

**Cost.** About 13 MB for each pinned epoch at full size, in one group, which a pin's cost does not count.

**What is left.** The two epochs at a pin's ends are judged from summaries. Plans are not archived. A lost chunk is dated only by the last time that needs it, so all earlier time is judged afresh.
