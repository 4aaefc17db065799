# F12: a restarted process reads the live run's files

State: fixed

**How it showed.** One life saved 11, and the next loaded 16.

**Cause.** Each life had a scratch layer of its own.

**Fix.** The next life takes over the files that the last one made, replaced or appended to, and leaves its log when it opens one. If an older file was written in place, the bytes that the live run overwrote are not recorded; the rerun then ends where the next life opens it, and its label says so.

**Test.** `TestTheNextLifeFindsTheFilesOfTheRerun` and `TestARerunEndsWhereARestartWouldReadAFileThatCannotBeRebuilt` in `internal/rerun/simkernel`

**Cost.** A rerun cannot be followed through the restart of an embedded database. Reasoned.

**Checked.** The case passes, and the test fails with the fix disabled.
