# QS6: an unchanged answer hid a write that a dump lacks

State: fixed

**Found by** an independent test of the fixes to reruns and scratch copies.

**How it showed.** A transaction began before the log, and its `UPDATE` was recorded. A join with that row was delayed past an `INSERT`. Live it counted 1, and in a confirmed verdict 0.

**Cause.** The doubt about such a table had been narrowed to answers that differ from the recorded ones, and to statements that share a value with the write.

**Fix.** An unchanged answer is questioned once the writes are in another order. Other values rule out the row only if both statements pin the same column, with no join or subquery. See `lacking.go`.

**Test.** `TestACopyOfPostgresGivesTheRealAnswerOrAGuess` and `TestOnlyAPlainConditionPinsAStatementsRows`.

**Cost.** More answers from a dump are guesses, including an unchanged one that sorts text after other writes.
