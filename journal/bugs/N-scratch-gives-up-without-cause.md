# N: a scratch copy gave up over an older transaction, or a slow query

State: fixed

**Found by** `make soak`, and an independent test of scratch copies.

**How it showed.** In a busy fleet all 34 reruns from a dump were inconclusive, since a transaction from before the window was open. A moved query that is slow by itself was taken for a stall of the server.

**Cause.** A dump that is older than the log lacks such a transaction, and its whole tables were doubted for ever. A statement that is made once was compared with the quickest of any kind.

**Fix.** If the transaction ended before the change, the later recorded answers check its tables, as they do for every write since the dump. Only a new answer that may be about its rows is a guess. A query shows no stall if the copy spends a quarter of its recorded time on it, in processor time, which a busy machine does not inflate.

**Test.** `TestACopyOfPostgresGivesTheRealAnswerOrAGuess`. In `TestScratchRerunsAgreeWithLiveDelays`, 67 of 68 reruns now agree, and one is inconclusive.

**Cost.** None.

**Later, by [making a guess of every premise](../premises.md).** The test of which rows an older transaction had touched is deleted, since [it missed a computed key](A5-dump-lacks-a-row-with-a-computed-key.md). A busy fleet needs a base backup again.
