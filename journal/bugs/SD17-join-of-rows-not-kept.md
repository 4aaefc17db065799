# SD17: `test` joined rows that were not kept

State: fixed

**Found by** a test of verdicts against the same change made live.

**How it showed.** A later build with the same race first counted trucks with a join. The kept table had none, so the build took another path, and passed.

**Cause.** A new statement was trusted if it compared any kept column and had any kept value, whether or not the one was compared with the other.

**Fix.** Wherever a new statement names a table that was cut, its condition must give a kept column a kept value, on every branch of an OR. A join, a view, a function or a trigger that reaches the table is a guess.

**Test.** `TestANewStatementHasItsRowsOnlyIfItGivesAKeptColumnAKeptValue`.

**Cost.** A build with a new join of cut tables gets no verdict. A statement that the story itself made is still trusted with other values.
