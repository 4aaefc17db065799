# SD10: A dump made every role a superuser

State: fixed

**Found by** a test of verdicts against the same change made live.

**How it showed.** A delay took a function down a path that lacks a GRANT. The copy let it through: a false `absent`.

**Cause.** A dump has no roles, so each is made a superuser, and only row security was doubted for that.

**Fix.** After other writes, a statement is a guess if it, or a function or trigger of it, may need a right that the dump does not grant its role. A recorded statement vouches for its own rights, and the use of a table with no grants shows its owner's. Taking the superuser away instead was rejected: a dump lacks memberships, so the recorded requests would fail. The copies of MySQL and MongoDB check no rights either. A kind of statement that the recording lacks is a guess on MySQL, unless a snapshot shows that no account is limited; and on MongoDB, if the backup has a limited user.

**Test.** `TestARightThatNothingShowsIsAGuess`, `TestACommandThatALimitedUserOfMongoDBIsNotSeenToMakeIsAGuess`, `TestADumpVouchesOnlyForTheRightsThatItOrTheRecordingShows`.

**Cost.** A role that has its rights by membership gets no verdict on a new statement, without `pg_dumpall` or a base backup. A dump with neither owners nor grants is still taken to allow everything, a dump of MySQL to allow on every table what it allows on one, and Redis to have no ACL.
