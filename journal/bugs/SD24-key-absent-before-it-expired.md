# SD24: A key of Redis was taken to be absent before it expired

State: fixed

**Found by** a test of verdicts against the same change made live.

**How it showed.** The window's one look at a hold came after it had expired. An earlier look found nothing on the copy, with no guess: a false `absent`.

**Cause.** With no snapshot, a key that was first seen absent was taken to have been absent all along.

**Fix.** Unless its first use shows that it exists, a key is in doubt until that use, as on memcached. `no_expiry` lifts that.

**Test.** `TestACopyWithNoBackupKnowsAKeyOnlyWhenAnAnswerProvesIt`, which seeds 300 hidden keys with lifetimes and staggered checkpoints; `TestACopyOfRedisGivesTheRealAnswerOrAGuess`.

**Cost.** With no snapshot and no `no_expiry`, a request that comes before its key's first recorded use is a guess. A bystander that is under 50 ms early waits for its recorded time.
