# A BLPOP after the reply dropped the rest of a request's work

State: fixed

An independent test of the archive found it. A request was answered, and its goroutine took a seat with `BLPOP` and made a call. That was in the trace of the request which had freed the seat, with no caveat in either.

**Cause.** Any goroutine that waited for a record outside an open request was taken for a consumer.

**Fix.** That now needs evidence. A goroutine that takes one record and exits stays its request's, and so does a worker for the first record within a job from a channel. One that takes several and never ends is a consumer. In the other cases, such as a handler that has replied, the calls are uncertain for both the request and the record.
A goroutine that is still waiting or at work when the window ends is listed for the request that started it. A token of go-redis's pool used to hide that.

**Test.** `TestWaitingForARecordIsAStepOfOtherWork`, `TestARequestsGoroutineMayBecomeAConsumer`, `TestAPoolsTokenDoesNotEndARequestsWork`.

**Cost.** The trace that pushed such a seat says that the work for it cannot be told from other work.

**A second list.** A consumer of one list that made a call for its job, and then took a seat from another list, was taken to begin a new job. Its notes equal those of a worker that serves two lists in turn, and both may take at one depth of the stack. So a record now stays in doubt until its list is asked again, and the calls meanwhile are uncertain for both. A list that is asked straight after the first was empty has jobs of its own.
`TestARecordOfASecondListMayBeForTheJobInHand` and `TestATraceHasItsWorkOrSaysWhereItStopped` show it. The first replaces a test that demanded certainty, which the notes cannot give. The cost is that such a worker's calls before the seat are uncertain too, since the last seat could be the job.

**The last case.** A list that was asked only once was dropped when another was asked twice, so a worker's only job lost what followed its second seat. The rules about siblings and lists that are asked once are gone: a record stays in doubt until its own list, or an outer one, gives another. See [trace-evidence.md](../trace-evidence.md), and `TestAWorkersOnlyJobTakesTwiceFromASecondList`.
