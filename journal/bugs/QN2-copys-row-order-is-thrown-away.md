# QN2: a copy's order of rows was thrown away

State: fixed

**Found by** an independent test of scratch copies.

**How it showed.** Two swapped `INSERT`s changed a `SELECT` with no `ORDER BY` live, and not in the rerun.

**Cause.** The recorded answer stood if it had the same rows in any order.

**Fix.** If writes have moved, and the copy lists the rows otherwise than in its rehearsal, its answer is delivered. That is a guess unless the rehearsal had the recorded order. The lists of Redis's sets and hashes are treated alike.

**Test.** `TestACopyOfPostgresGivesTheRealAnswerOrAGuess`.

**Cost.** A set that is listed after swapped writes is usually a guess.
