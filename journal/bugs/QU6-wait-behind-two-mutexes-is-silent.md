# A wait behind two mutexes had no caveat

State: fixed

An independent test of traces found it. One request filled a cache under its mutex. A second held an account's mutex and waited for the cache's, and a third waited for the account's. The third's trace had no call and no caveat.

**Cause.** A holder passed on those that it had waited for only if that was for the same mutex.

**Fix.** It passes on those of any mutex that it waited for meanwhile, up to 16 as before.

**Test.** `TestAWaitPassesThroughSeveralMutexes`.

**Cost.** More uncertain calls in a process with contended mutexes.
