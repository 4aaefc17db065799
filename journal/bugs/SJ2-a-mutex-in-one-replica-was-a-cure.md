# SJ2: `rerun --binary` confirmed a mutex that cannot part two replicas

State: fixed

**Found by.** A trial on DeathStarBench's hotelReservation.
**How it showed.** After the restart a caller left one replica out, so both rivals reached the other. Live, that build still sold the seat twice.
**Cause.** Requests were matched with their counterparts by service alone.
**Fix.** A cure needs each pair of rivals to be in one process, or in two, as recorded. That holds for the calls deeper in the story too. `test` does not pass builds whose rivals reach fewer replicas than in its baseline.
**Test.** `TestABuildIsNotCuredIfItsRivalsAreSpreadOtherwise`, `TestRivalsThatNowShareAReplicaDoNotPass`
**Cost.** A true fix is inconclusive if the restart happens to spread the rivals otherwise.
