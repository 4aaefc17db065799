# N-tampering-tests-start-too-early: TestDifferenceOnlyInMemoryIsCaught fails now and then

State: fixed

**How it showed.** It said that the image does not hold "never read". A delay of 0.7 s before the program fills that variable gives the same failure every time.
**Cause.** The test was wrong. It changed a byte in the first checkpoint of the second epoch, and an epoch can end before `main` has run. The Go version had no part in it.
**Fix.** `midRun` also drops the checkpoints from before the program's first output. What the four tests that use it demand is unchanged, and this one passes with the delay.
**Test.** `TestDifferenceOnlyInMemoryIsCaught` in `test/conformance`
**Cost.** None.
**Checked.** By reading. `motto` fills both variables before it first prints, so an earlier image need not hold them, and the old test was wrong. The change only drops segments; each test still needs its divergence at the exact event or byte, and `flip` still fails if it finds nothing to change.
