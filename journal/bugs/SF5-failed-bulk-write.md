# SF5: A failed bulk write was traced as one row

State: fixed

**Found by** a trial of the stores' ordinary settings and drivers.

**How it showed.** MongoDB's `bulkWrite` failed with a duplicate key, and its span had not failed.

**Cause.** That command puts its errors in its cursor, which was counted as rows.

**Fix.** Its own counts give the outcome, and its first error is shown.

**Test.** `TestAWriteThatFailsItsWriteConcernOrInPartHasFailed`.

**Cost.** None.
