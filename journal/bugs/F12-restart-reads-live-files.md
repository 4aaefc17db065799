# F12: a restarted process reads the live run's files

State: partly fixed

**How it showed.** One life saved 11, and the next loaded 16.

**Cause.** Each life had a scratch layer of its own.

**Fix.** The next life takes over the files that the last one wrote, and leaves its log when it opens one. That needs each to have been made, replaced or only appended to. If an older file was written in place, the bytes that the live run overwrote are unknown, so all files are as recorded, and listed as assumed, as before. To close that, the log needs the offsets of writes, and the bytes that they replaced.

**Test.** `TestTheNextLifeFindsTheFilesOfTheRerun` in `internal/rerun/world`

**Cost.** None.
