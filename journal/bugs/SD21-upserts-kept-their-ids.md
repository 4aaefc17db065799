# SD21: Upserts kept the order of their recorded ids

State: fixed

**Found by** a test of verdicts against the same change made live.

**How it showed.** The claim with the least `_id` won. With the two swapped, each still got its recorded id: a false `absent`.

**Cause.** The recorded id was given whatever the order of the writes.

**Fix.** Once that order has changed, an upsert gets an id as the server makes one: of the rerun's clock, and of a counter beyond the recorded ones. Where the copy must make the id itself, the answer is a guess. PostgreSQL had the same flaw with a default UUID that sorts by time, which is now made anew too.

**Test.** `TestACopyOfMongoDBGivesTheRealAnswerOrAGuess`.

**Cost.** A bystander's upsert on the same collection gets another id, and so leaves its log.
