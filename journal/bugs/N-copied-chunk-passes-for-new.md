# N: an expired chunk that is copied from a peer is kept for another `keep_for`

State: fixed

**How it showed.** Found while explaining one failure in 30 runs of `TestWhatWasSparedGoesWhenNobodyAsksAfterIt`. One recorder spares a chunk and moves it to a new pack; a peer that had deleted it copies it again.
**Cause.** A chunk is dated by the summaries that name it, and those had expired. A chunk with no date counts as new.
**Fix.** A recorder takes the peer's date with the chunk. The test above also stored its chunk again after a recorder had deleted it, which rightly makes it new; it now only asks after it.
**Test.** `TestAChunkThatIsCopiedFromAPeerKeepsItsAge` in `recorder`
**Cost.** Protocol: one field in the answer to `Get`.
**Checked.** The changed test is as strict: with the re-examination of spared packs taken out it fails at its last step, and with the fix it passed 20 runs of 20. The old one was wrong, since a chunk that is stored after its deletion is new.
