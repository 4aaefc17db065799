# N: a story's rerun took like messages for one

State: fixed

**Found by** reading the code, as were the three smaller faults below.

**How it showed.** It was not seen on the real programs. In a story's rerun, a second delay and a request's random numbers could go to another request of the same method. A timer's call could pass for the retry of another request's, and then did not widen the scope.

**Cause.** Both compared the digests of two records, and the log's digest is 0 for every RPC message.

**Fix.** They compare the contents that a replay shows, as a rerun with all the traffic does.

**Test.** `TestADelayAndRandomNumbersGoToTheRequestWithTheirBytes`, from seed 100; `TestOnlyARetryOfAnotherRequestsCallMayGoNowhere`.

**Cost.** One more pass over the kept messages, for each prepared story.

| Also fixed | Test |
|---|---|
| A story's task gave its failure as an answer, so no second worker tried. | `TestAStorysTaskThatHasNoAnswerFails` |
| After a failed fetch, a window with other stamps was kept under the fetched one's name. | `TestAWindowThatStoodInForAFailedFetchIsNotKeptAsTheFetchedOne` |
| A large fleet's stub lost the time from which its history had searched, once it was planned again. A rerun on another machine then had another hash. | `TestAStoryIsRerunAlikeFromColdAndKeptWithOtherClientsStatements`, with the tag `tiny` |
