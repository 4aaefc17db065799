# QO4: after a restore of every recorder, destroyed time is open for ever

State: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** Time that had been sealed since the backup was `open`, and waited for a log that its healthy host would never send again. The monitor showed no hole.

**Cause.** Loss was found only under a stored seal, and the seals were rolled back too.

**Fix.** A machine ships its summaries in order, and once. So a gap before one that a manifest vouches for is a loss, if the recorders' listing is complete and the archive could be read. Such time is `lost`.

**Test.** `TestTimeThatARestoredFleetSkipsIsLost` and `TestALongSkipIsLostFromItsStart` in `internal/store/catalog`.

**Cost.** None. Until the host has shipped again, or if two machines ran under its name at once, the time is still `open`.
