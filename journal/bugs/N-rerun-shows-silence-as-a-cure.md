# N: a delay that outlasts the window is shown as a cure

State: fixed

**How it showed.** With the last message to the ledger delayed past the window's end, the page said in green that there was no double booking, and `rerun` said "Unanswered: nothing".
**Cause.** Only the symptom's absence was looked at.
**Fix.** A message that is still held at the end is a guess, and comes first in every answer. `cured` needs [the story and its check to finish](../rerun-verdicts.md#silence). The page shows a verdict only after its controls.
**Test.** `TestARaceInMemoryGetsEveryVerdict`, `TestAnAuditThatComesTooSoonIsNoCure` and `TestASweepMustRunAgainAfterTheStory` in `test/verdicts`
