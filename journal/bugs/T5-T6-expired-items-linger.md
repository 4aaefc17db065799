# T5, T6: expired data outlives its retention

State: fixed

**How it showed.** `TestWhatIsOverdueGoesWhateverElseItsPackHolds` failed 5 times in 205, and 0 times in 800 with the fix.

**Cause.** A summary that arrived after a sweep's marking could be deleted before it had dated its chunks, which then passed for new. An overdue item that was spared because someone had asked after it stayed in a closed pack whose due time was cached.

**Fix.** A sweep deletes only summaries that it has read, and a pack that keeps an overdue item stays due.

**Test.** `TestWhatWasSparedGoesWhenNobodyAsksAfterIt` and `TestWhatIsOverdueGoesWhateverElseItsPackHolds` in `internal/store/recorder`

**Cost.** None.

**Checked.** 30 more runs gave one failure, of the new test: see [a chunk that is copied from a peer](N-copied-chunk-passes-for-new.md).
