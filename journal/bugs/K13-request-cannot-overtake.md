# K13: a rerun silently holds the next request on a connection

State: fixed

**How it showed.** Delaying one request of an outside client held up the next, and under 0.1 s nothing was listed.

**Cause.** Only long waits were listed.

**Fix.** Every wait of over 1 ms is listed. The request still does not overtake: the record cannot tell a pool, which would open another connection, from a client that waits for each reply.

**Test.** `TestARequestThatCannotOvertakeIsListed` in `internal/rerun/simkernel`; `TestRerunWakesAnIdleServerAndListsTheRequestThatWaited` in `test/conformance`

**Cost.** None.

**Checked.** The case passes, and the test fails with the fix disabled.
