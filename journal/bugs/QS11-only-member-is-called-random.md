# QS11: a set's only member was called random

State: fixed

**Found by** an independent test of the fixes to reruns and scratch copies.

**How it showed.** `SPOP` was delayed past the `SADD` of the only member. The verdict was inconclusive: "the store picks it at random".

**Cause.** The guess of [QN4](QN4-copy-invents-an-id.md) did not look at the set's size.

**Fix.** The copy is asked for the size before `SPOP` and `SRANDMEMBER`.

**Test.** `TestACopyOfRedisGivesTheRealAnswerOrAGuess`.

**Cost.** One more command to the copy for each.
