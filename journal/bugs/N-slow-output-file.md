# N-slow-output-file: a slow file behind stdout or stderr stops every goroutine

State: partly fixed

**How it showed.** Found while fixing [L5](L5-slow-file.md). If stdout was a regular file and a write to it blocked, the whole process waited. A pipe or a terminal was not affected.
**Cause.** Output to a file is recorded before it is written, so that a process killed just then replays exactly what it printed. The standby thread could not take over a call that was already recorded as done.
**Fix.** The standby watches these writes too (`live/slow_output.go`). If it takes over, and finds the writer asleep in the kernel twice, it amends the record to Pending, and the output is recorded when the job ends. A writer that only lacks a core
is awaited, so a busy machine changes nothing. Meanwhile other output to that file waits for its turn, and a checkpoint does not ask for the file's offset, which would wait for the same lock.
The file could then hold a line that no record has, so the agent looks there if the process dies, and records what it finds ([N-kill-during-slow-output](N-kill-during-slow-output.md)). On all cores, each thread makes such a write itself, a `println` too.
**Tried.** The process still waits, as it did, for `println`, a panic's text, `RawSyscall`, a goroutine that has a private thread, and any but the main one during `init`. It also waits without `/proc`, under an agent of 0.3, and if the standby got no core for 100 ms.
The first three cannot park their goroutine; `println` holds the runtime's lock as it writes. The next two cannot be replaced by the standby, which would run Go on the wrong thread.
Next, for those two: record first, give the write to a worker, and amend the record if it has not ended in a millisecond. That adds two changes of thread to each line.
For `println`: gather its pieces in a buffer, and write that as other output is written once the runtime has released its lock. That was not built: the runtime prints through the same functions where it may neither park nor grow its stack,
so a mistake would crash a service, and the gain is only in latency while the file is blocked. Stock Go too holds a processor for such a `println` or `RawSyscall`, and stops every goroutine at its next collection.
**Test.** `TestASlowOutputFileHoldsUpOnlyItsGoroutine` in `test/conformance`; `TestKnownIssueASlowPrintlnHoldsUpEveryGoroutine` there shows what is left.
**Cost.** An exit or a `println` waits for such a write ([N-crash-during-slow-output](N-crash-during-slow-output.md)).
A line that follows a quiet 2 ms wakes the standby, as other file calls do, which L5 measured at about 8 µs. The ring's header and the host's page have new words, which 0.3 ignores.
**Checked.** 200 kills of a process that logs to ext4 beside a loop of syncs, on a busy machine, all replayed exactly, as with 0.3.0. With the file's lock held half the time, the first fix made holes
([N-slow-output-makes-holes](N-slow-output-makes-holes.md)) and reordered lines ([N-slow-output-out-of-order](N-slow-output-out-of-order.md)); both are now fixed.
The test is as strict as the known issue's: the file is held until the other goroutine has run. It now also requires the replay.
