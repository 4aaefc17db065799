# N: a pin from a time of long epochs stops `keep_size`

State: fixed

**How it showed.** Found by a review of [the fix for shorter epochs](N-shorter-epochs-break-sealed-time.md). A window was pinned with `checkpoint_every: 30m`. Four days later, with epochs of 5 s, a recorder far over `keep_size` still kept a window of three hours before. It would spare ten hours for as long as the pin stood, and so could fill its disk. No release had this.
**Cause.** One margin served for all that was kept, and it was that of the earliest pin. It also came from the last manifest alone, and one from a recorder of 0.4 has no run-ups: the new recorders then deleted a pin's run-up too (shown only by a test).
**Fix.** Each pin has its own margin, and so has the time that has not expired. They come from the last manifest of each recorder, and nothing is deleted if those cannot be listed.
**Test.** `TestAPinsLongRunUpDoesNotStopKeepSize` and `TestAPinKeepsItsRunUpBesideARecorderThatRecordsNone` in `internal/store/recorder`. Both fail without the fix. `TestAPinKeepsTheRunUpThatItsTimeWasRecordedWith` expected an expired day that is near no pin to stay, and now expects it to go.
**Cost.** None.
**Checked.** The script that first showed it on real processes now passes.
A review read the fix and found no fault, but ran nothing.
