# SD5: `test` passed a build that only swept less often

State: fixed

**Found by.** A test that held verdicts against the same change made live.
**How it showed.** The sweep that reports the symptom no longer ran before the end. Another ticker did, and `test` exited 0.
**Cause.** Any timer of the process counted as the one that had led to the symptom.
**Fix.** A timer is known by the function that waits for it, and tickers there are counted. Closures count as their function, since a build may number them otherwise, and a timer under a new name may stand for one that is gone. `rerun` does the same for the check that raised a symptom.
**Test.** `TestOnlyAFixPassesAKeptIncident`, `TestABuildMustFireTheTimerThatRaisedTheSymptom`
**Cost.** A build that removes another ticker from the sweep's function is inconclusive. An older incident lacks its timers, and `test` says so.
