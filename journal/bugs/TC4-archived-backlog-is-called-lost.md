# TC4: an archived backlog is called lost

State: fixed

**Found by** a test of the archive.

**How it showed.** A service was deployed while its agent was down. Once that time was only in the archive, commands on an opened window said that its chunks had no copy left, and the recorders then listed it as lost.

**Cause.** The archive files a chunk under its summary's minute, and a backlog is dated by its host's last promise. A lazy window reads no summaries, and guessed the minutes from its segments. It reported its misses with the same minutes, so the recorders confirmed them.

**Fix.** A guess reports nothing. After a miss the summaries are read, and only what is then not found is reported.

**Test.** `TestALazyWindowFindsABacklogInTheArchive` in `internal/store/catalog`.

**Cost.** A command or task that misses a chunk judges its window's time once more. A false report that 0.8 made is withdrawn once a sweep finds the chunk: each seeks 20 minutes further from the reported time, up to a week (`TestAChunkThatWasReportedWithTheWrongMinutesIsFoundAgain`).
