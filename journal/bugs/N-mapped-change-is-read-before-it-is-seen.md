# N: another process's change to a mapped file is read before Reprise sees it

State: open

**How it showed.** A probe watches a mapped page, and prints it just after another process has written to it, with no input or poll between. That write is recorded as exact, and its replay diverges.
**Cause.** The driver looks for other writers at each poll and after each input. Linux reports a write only after it is in the page.
**Tried.** Nothing was built. Looking before every event would add a system call to each reading of the clock, and would still leave the time between the write and its report. A lease that is held would close the gap, but it makes other processes' opens wait or fail.
**Test.** `TestKnownIssueAChangeToAMappedFileIsReadBeforeAnyInput` in `test/conformance`
