# SD8: A view of MongoDB read this machine's clock

State: fixed

**Found by** a test of verdicts against the same change made live.

**How it showed.** A view kept the holds that end after `$$NOW`. A delayed look found none on the copy: a false `absent`.

**Cause.** Chance and the clock were a list of operators, looked for only in the request. A moved request whose writes kept their order was not checked at all.

**Fix.** Operators and variables are believed by an allow-list, in the request, in the views that it reads and in the validator of what it writes. The check runs for any such request that has moved.

**Test.** `TestACopyOfMongoDBGivesTheRealAnswerOrAGuess`.

**Cost.** A moved request with a rare operator is a guess.
