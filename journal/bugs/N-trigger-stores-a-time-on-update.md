# N: a time that a trigger stores on an UPDATE was no guess

State: fixed

**Found by** a review of the journal.

**How it showed.** With no scratch copy, a read that compares `updated_at` with another column kept its recorded answer after a delayed `UPDATE`.

**Cause.** Only the defaults of an `INSERT` were taken to store the time.

**Fix.** An `UPDATE` counts too.

**Test.** `TestARecordedAnswerHoldsOnlyIfItIsShownTo`.

**Cost.** A read that compares two columns of a row is a guess after a moved `UPDATE` of it.
