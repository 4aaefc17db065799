# QN5: with no snapshot, Redis still kept answers that time had changed

State: fixed

**Found by** an independent test of scratch copies.

**How it showed.** A key was older than the window. Recorded answers stood after a delayed `EXPIRE`, for a late `TTL` or script that reads `TIME`, for a read inside `MULTI` about a later time, and past an expiry that no plain nil showed.

**Cause.** [The earlier fix](QI5-scratch-keeps-a-timed-answer-of-an-unknown-key.md) waited for the copy to answer differently, and the copy lacks such a key. Any later use counted as a sign that the key lived.

**Fix.** A request now says what it asks, whether it reads the clock, and which lifetimes it sets, and `EXEC` has the sum. A recorded answer does not stand across a change in any of those. A key has lived until its next use only if that answer shows that it existed.

**Test.** `TestACopyOfRedisGivesTheRealAnswerOrAGuess`.

**Cost.** With no snapshot, more answers about older keys are guesses, as are those of a script after a key's last recorded use.
