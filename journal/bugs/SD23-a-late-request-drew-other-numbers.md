# SD23: a late request drew other random numbers downstream

State: fixed

**Found by.** A test that held verdicts against the same change made live.
**How it showed.** An order that chance had given a broken truck was `cured` by any delay in which another order passed it.
**Cause.** Its numbers were found by its place on its connection, or within 20 ms of its time.
**Fix.** They go to the request with the same content; see [SD22](SD22-a-second-delay-hit-another-request.md).
**Test.** `TestADelayAndRandomNumbersGoToTheRequestWithTheirBytes`
**Cost.** As SD22.
