# N: a verdict's condition was shown to masked readers

State: fixed

**Found by** the whole suite. It was never in a release.
**How it showed.** `TestAMaskedAnswerHoldsNothingThatAServiceMayHaveWritten`, which plants a secret in every field, found it in a headline.
**Cause.** The new `only_if` is free text that may name a store, and was put in the part of the line that is never masked.
**Fix.** The headline says that there is a condition, and each is a line's data.
**Test.** That test.
**Cost.** None.
