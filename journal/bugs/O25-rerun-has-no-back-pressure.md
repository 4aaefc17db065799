# O25: a write that would have waited for room can go unlisted

State: fixed

**Who found it.** A review of the journal.
**How it showed.** In a unit test, a socket with a buffer of 8 kB took 128 kB that nobody read.
**Cause.** Only every sixteenth write was looked at, and against Linux's largest default.
**Fix.** Every write is looked at, against the sizes that the log shows being set.
**What is left.** A size that was set before the checkpoint or on a listener, TCP's own tuning, and an outside reader are not known, so 4 MB is assumed. A limit of 200 kB was rejected on paper: the model writes a large reply in no time, so every one would be a guess. That needs writes that really wait, which was not attempted.
**Test.** `TestAWriteThatOverfillsItsBufferIsAGuess`. Open: `TestKnownIssueAMegabyteThatNobodyReadsIsAGuess`.
**Cost.** An addition for each write.

**Later, by [making a guess of every premise](../premises.md).** It is also a guess if over 128 kB, which is what a new connection holds, stay unread for 25 ms. A reader that is at work never waits that long, so a large reply is none. Left: a smaller buffer from before the checkpoint, and an outside reader. Open: `TestKnownIssueABufferFromBeforeTheCheckpointMayBeSmall`.

**Then the rest.** A checkpoint now says of each socket whether its buffers are the kernel's own (`abi.HasUsualBuffers`). Where it does not, the room is the least that a process can ask for. A write to the outside is a guess if the recording has a write wait for that reader for over 25 ms, or never sends it so much.
Writes still never wait, so these are guesses and not answers. Tests: `TestABufferFromBeforeTheCheckpointMayBeSmall`, `TestAnOutsideReaderTakesOnlyWhatTheRecordingShows`.
