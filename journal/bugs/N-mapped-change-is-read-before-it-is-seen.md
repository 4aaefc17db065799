# N: another process's change to a mapped file is read before Reprise sees it

State: partly fixed

**How it showed.** A probe watches a mapped page, and prints it just after another process has written to it, with no input or poll between. That write was recorded as exact, and its replay diverged.
**Cause.** The driver looked for other writers only at each poll and after each input.
**A wrong guess.** Looking before every event was thought to leave a gap, since Linux reports a write only after it is in the page. That is so of fanotify. But a file's time is set before the copy, or before a mapped page is made writable, and inotify reports an open before it returns.
**Fix (KB72).** With up to four mapped files, as a service with bbolt or SQLite has, the driver looks before it records each event. An event that a change may have caused is then at the messages level.
**Cost.** One system call for each such file at each event. A reading of the clock, the cheapest event, took 141 ns with no file, 686 with one, and 1,874 with four.
**Left.** With more files, as a search index has, that would be tens of microseconds an event, so they are still looked at in turn. To list the time since the last look as a gap does not help: those events have no payloads, and their readers need them replayed. A lease that is held would close the gap, but it makes other processes' opens wait or fail.
**Test.** `TestAChangeToAMappedFileIsSeenBeforeTheNextEvent` in `test/conformance`. What is left is `TestKnownIssueAChangeToOneOfManyMappedFilesIsReadBeforeAnyInput`.
