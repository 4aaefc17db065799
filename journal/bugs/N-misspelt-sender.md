# N: a misspelt `from` matches nothing, silently

State: fixed

**How it showed.** `fault apply` and `rerun --faults` accepted it without a word.

**Cause.** Only the receiver was looked up.

**Fix.** `fault apply` warns, and `rerun` refuses, as for a receiver.

**Test.** `TestAFaultDoesJustWhatItsFileSays` in `test/fleet`

**Cost.** Protocol: a new field in receipts. Reasoned.
**Checked.** `rerun --faults` refused a misspelt sender, and `fault apply` accepted `outside` and `*` without a warning.
