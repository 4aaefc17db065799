# SD3: a retry that slept past the window's end was `absent` or `cured`

State: fixed

**Found by.** A test that held verdicts against the same change made live.
**How it showed.** A caller accepted an order and tried again 6 s later. The window ended after 3 s, and the verdict was confirmed.
**Cause.** Only open calls counted as unfinished work.
**Fix.** The story's goroutines, timers and queued jobs that are left as the rerun ends are counted, by service and function, against those that the recording leaves. One more makes the verdict inconclusive. `test` does the same against its baseline.
**Test.** `TestASymptomIsNotAbsentWhileNewWorkOfTheStoryIsPending`, `TestOnlyAFixPassesAKeptIncident`
**Cost.** No rerun. `test` traces each of the file's timings. A fix that leaves a new long timer for each request is inconclusive.

**A retry that waits in a slice or a map** leaves no note. A caller that put a failed order in a slice, for a sweep to post 6 s later, was still `absent`. So a verdict is now `inconclusive` if a call of the story fails only in the rerun, its caller does not repeat it, and that process has a timer of the service's own code (`TestAFailureThatIsNotRepeatedMayWaitInMemory`).
A test of this fix found two more forms (TK2): a 408, 425 or 429 is such a failure too, as are the passing errors of gRPC, and a caller may answer 5xx and still keep the order. That was first excused, and then made a stated condition; but the verdict was still false, so it is now `inconclusive` too.
The rule costs the verdict of a true fallback, or a true failure, in a process with such a timer. Searching the heap for the story's text was rejected on paper: buffers and garbage hold it too. A sweep that never fires in the window or its run-up is still not seen, and `test` does not apply this rule.
