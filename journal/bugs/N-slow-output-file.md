# N-slow-output-file: a slow file behind stdout or stderr stops every goroutine

State: open

**How it showed.** Found while fixing [L5](L5-slow-file.md). If stdout is a regular file and a write to it blocks, the whole process waits. A pipe or a terminal is not affected.
**Cause.** Output to a file is recorded before it is written, so that a process killed just then replays exactly what it printed. The standby thread cannot take over a call that is already recorded as done.
**Tried.** Nothing was built. The record could be amended to Pending, as `settle` amends a result. But a process killed during that job could leave a line in its file that the replay lacks, and a wrong
story is worse than a stall. The agent would first have to look in the file for a job's bytes, as it does for the write in `Ring.Making`.
Two more designs were thought through, and not built. A hole for each such write, or for each death during one, would come on the ordinary path: an append waits for the file system's journal now and then, and a kill waits for the append.
The one to try keeps the Output record, flags it as unfinished, and has the goroutine ask a second question that waits for the job. A death then needs a hole only if the file lacks the bytes. Reruns must learn that question,
and `Window.Unconfirmed` may no longer take a later event as proof that a write was made. Each line printed would also wake the standby thread.
**Test.** `TestKnownIssueASlowOutputFileHoldsUpEveryGoroutine` in `test/conformance`
**Cost.** None.
