# N-slow-output-makes-holes: a kill during slow output always makes a hole, or under an older agent none

State: fixed

**How it showed.** Caused by the fix of [N-slow-output-file](N-slow-output-file.md), and never released. With the log's lock held half the time, 22 of 60 kills ended in a hole, where 0.3.0 sealed all.
Two more were found by reading. A write that blocked after the agent had taken its record made a hole with no kill. And an agent of 0.3 would have sealed a kill after which the file held a line that no record had.
**Cause.** The agent knew only that a write was under way. The process did not know whether its agent would look.
**Fix.** The ring has the write's place and first 96 bytes (`Ring.Slow`). Once the process is dead the agent searches the file from there, and makes a hole only if it may hold any of the write. Linux seldom makes a write whose process was killed as it waited.
A process that a signal ends leaves its Exit to the agent, so SIGTERM is judged alike. If the agent has taken the record, or has not set `Host.ChecksPrints`, the process waits for the write as in 0.3.
**Test.** `TestAKillDuringSlowOutputReplaysWhatTheFileHolds` and `TestUnderAnOlderAgentOutputIsRecordedFirst` in `test/conformance`; `TestWhetherASlowPrintMayHaveReachedItsFile` in `internal/host/hostdir`; `TestADeathDuringASlowPrintIsJudgedOnce` in `internal/host/collect`; `TestAPrintThatTheAgentHasTakenStaysRecorded` in `internal/shim/live`
**Cost.** In 0.4.0 there was still a hole if the write was made and not yet recorded, if the agent could not read the file, and if the write was by a duplicate of the descriptor ([N-kill-during-slow-output](N-kill-during-slow-output.md)).
In the same trial, 1 of 60 kills made a hole, and 59 replayed just what the file held; with 0.3.0, 19 replayed one line more, which it marks as unconfirmed.
**Checked.** An exit or a panic still made a hole, which is now fixed ([N-crash-during-slow-output](N-crash-during-slow-output.md)). The tests are as strict as those they replaced, and passed 25 runs of 25.
