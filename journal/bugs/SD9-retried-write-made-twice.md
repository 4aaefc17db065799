# SD9: A copy of MongoDB made a retried write twice

State: fixed

**Found by** a test of verdicts against the same change made live.

**How it showed.** A reset made the driver send a charge again with the same session and number. The real server gave the first result, and the copy charged twice: a false `caused`.

**Cause.** The copy is no replica set, so those fields were dropped, and nothing took their place.

**Fix.** The copy keeps each retryable write's result, and gives it to a later attempt.

**Test.** `TestACopyOfMongoDBGivesTheRealAnswerOrAGuess`.

**Cost.** One answer in memory for each write.
