# QS1: an estimated id decided an answer that did not show it

State: fixed

**Found by** an independent test of the fixes to reruns and scratch copies.

**How it showed.** A queue was drained after the base backup. A poll for ids above a cursor was delayed past a new `INSERT`. Live it found the job, and in a confirmed verdict it did not.

**Cause.** Since [QN4](QN4-copy-invents-an-id.md), an empty table's sequence goes back to 1 if the WAL has it at 33 or less. That estimate was a guess only where an answer showed it, and an answer that equalled the recorded one was never questioned.

**Fix.** A statement that compares such ids with a bound is a guess, unless a recorded answer lists them. So is a view or function of them, if the table was empty. An unchanged answer is questioned once the writes are in another order. Leaving the sequence where the WAL has it was rejected: that is wrong by 33 for a new table.

**Still open.** An estimated id that is copied to another table, or is tested only for equality, is believed. Doubting every equality would cover nearly every statement. There was no time to follow ids through writes.

**Test.** `TestAComparisonWithTheIDsOfAnEmptiedTableIsAGuess`; for the rest, `TestKnownIssueAnEstimatedIDThatIsCopiedIsAGuess`.

**Cost.** The drained queue's verdict, which was right before QN4, is inconclusive.

**Later, by [making a guess of every premise](../premises.md).** A statement that may copy an estimated id, by a query or a trigger, is a guess, and so is the table that it copies to. So is a test for equality with a value that may be such an id. Test: `TestAnEstimatedIDThatIsCopiedIsAGuess`.
