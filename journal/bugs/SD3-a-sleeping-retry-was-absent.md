# SD3: a retry that slept past the window's end was `absent` or `cured`

State: fixed

**Found by.** A test that held verdicts against the same change made live.
**How it showed.** A caller accepted an order and tried again 6 s later. The window ended after 3 s, and the verdict was confirmed.
**Cause.** Only open calls counted as unfinished work.
**Fix.** The story's goroutines, timers and queued jobs that are left as the rerun ends are counted, by service and function, against those that the recording leaves. One more makes the verdict inconclusive. `test` does the same against its baseline.
**Test.** `TestASymptomIsNotAbsentWhileNewWorkOfTheStoryIsPending`, `TestOnlyAFixPassesAKeptIncident`
**Cost.** No rerun. `test` traces each of the file's timings. A fix that leaves a new long timer for each request is inconclusive. A job that waits in a plain slice or map is still not seen.
