# N: a `reset` fault drops datagrams

State: fixed

**How it showed.** The documents say that a reset is for streams.

**Cause.** The judge let it match datagrams, which were then discarded.

**Fix.** It no longer matches them.

**Test.** `TestAResetLeavesDatagramsAlone` in `internal/fault`

**Cost.** None.
