# A5: a dump lacks a row with a computed key

State: fixed

**How it showed.** A transaction from before the window inserted `lower('Ann')`. A count for `'ann'` was delayed past a second insert. Live the symptom appeared, and the verdict was `absent`, confirmed.
**Cause.** A dump lacks such a transaction. Its rows were taken to be those whose columns held the values that it was given, so `'Ann'` and `'ann'` were apart.
**Fix.** That reading of SQL is deleted. Every table that such a transaction wrote is in doubt. A base backup with WAL holds the row.
**Test.** "a row of it with a computed key" in `TestACopyOfPostgresGivesTheRealAnswerOrAGuess`.
