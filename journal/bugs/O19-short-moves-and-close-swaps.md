# O19: a short move, or a close swap, was no guess

State: fixed

**Who found it.** A review of the journal.
**How it showed.** In unit tests. A request that moved by under 0.1 s passed a key's expiry, a stall or a change of a file unseen. One that left a stall of under 0.5 s stayed as slow. Two that overlapped, and were sent the other way round within 2 ms, kept their answers.
**Cause.** Fixed margins, which were meant to excuse the model's own error, excused the change too.
**Fix.** A move counts once it exceeds 2 ms and the stalls of its own process that it spans; for a file, 2 ms. Conflicting requests that are sent in the other order are a guess at any distance.
**Tried.** The same margin between a call that went well and a later stall or full disk, and for statements that are not understood. Three comparisons with live runs (H4, H12 and V1) then lost their true verdicts on a harmless delay of 20 ms, so that was undone. No recording shows when such a stall began, or whether a function reads the clock.
**What is left.** Those cases keep the margin of 0.1 s. So does a stall with a scratch copy, and a transaction's timeout that is itself under 0.1 s.
**Test.** `internal/rerun/stores/moves_test.go`; `TestALateReadOfAFileThatAnotherProgramChangedIsAGuess`. Open: `TestKnownIssueAShortMoveTowardsAStallIsAGuess`.
**Cost.** A short delay of a request that finds an older key in Redis now needs a scratch copy, as a long one did.

**Later, by [making a guess of every premise](../premises.md).** With no copy, any move of over 2 ms is a guess. With a copy the margin before a stall is 50 ms, and a full disk keeps 0.1 s. Open: `TestKnownIssueAShortMoveTowardsAStallOfACopiedStoreIsAGuess`.

**The margins are gone.** Between a call that went well and one that shows a stall or a full disk, only the first call's own time is known, to within 2 ms. A later call that went well is the evidence that wins the verdict back.
The expected failure is now `TestAShortMoveTowardsAStallIsAGuess`, beside `TestAWriteWhileTheRecordedDiskWasFullIsAGuess`. It costs [the control of one acceptance case](../premises.md#acceptance-cases-that-demand-what-the-rule-deletes), H12.
