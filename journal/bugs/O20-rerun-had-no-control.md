# O20: a rerun with no symptom had no control

State: fixed

**Who found it.** A review of the journal.
**How it showed.** `diff` listed what the model alters by itself, such as a close race, as if the change had done that.
**Cause.** Only a verdict ran the control with no change.
**Fix.** `diff` and the page run it, if they list anything, and mark what differs there too. They need only the times at which the two runs part, so `rerun` is no slower.
**Test.** `TestWhatTheModelLosesByItselfIsNotCured` in `test/verdicts`
**Cost.** Such a `diff` takes one more rerun and comparison, so by reasoning about three times as long, and room for a window in the temporary folder.
