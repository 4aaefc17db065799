# TH4: a repeated history deletes the only copy of what its window had fetched

State: fixed

**Found by** a test of the fixes of [SL9](SL9-open-destroys-the-only-copy.md).

**How it showed.** Commands had fetched the rest of a history's time into its folder. The recorders then lost a bystander's chunks. The same history, or `pull --partial`, into that folder deleted them and exited 0.

**Cause.** The new window was compared only with the folder's own manifest, which lists every bystander as a gap. The same check took the recorders' word for their chunks, so one that had rotted unnoticed on every disk did not stop a replacement either. Nor did an emptied cluster, if the folder was only opened.

**Fix.** Each extension in the folder's cache counts as a window. Unless the new one holds all of them, their time is planned again, and the chunks of their processes are read.

**Test.** `TestAWindowIsReplacedOnlyOnceAllThatItHoldsIsReadAgain` in `internal/store/catalog`.

**Cost.** Replacing a window by one of another time fetches the old one once more, and the audit log has that as a pull. Remove the folder first to avoid it.
