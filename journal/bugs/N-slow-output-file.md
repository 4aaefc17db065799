# N-slow-output-file: a slow file behind stdout or stderr stops every goroutine

State: fixed

**How it showed.** Found while fixing [L5](L5-slow-file.md). If stdout was a regular file and a write to it blocked, the whole process waited. A pipe or a terminal was not affected.
**Cause.** Output to a file is recorded before it is written, so that a process killed just then replays exactly what it printed. The standby thread could not take over a call that was already recorded as done.
**Fix.** The standby watches these writes too (`live/output.go`). If it takes over, and finds the writer asleep in the kernel twice, it amends the record to Pending, and the output is recorded when the job ends. A writer that only lacks a core
is awaited, so a busy machine changes nothing. Meanwhile other output goes to workers, and a checkpoint does not ask for the file's offset, since both would wait for the same lock.
The file could then hold a line that no record has, so `Ring.Printing` counts these jobs, and a process that ends during one ends in a hole. On all cores, each thread makes such a write itself.
**Test.** `TestASlowOutputFileHoldsUpOnlyItsGoroutine`, `TestSlowOutputReplays` and `TestAnEndDuringSlowOutputIsAHole` in `test/conformance`
**Cost.** A process that is killed, or exits, while its output is blocked has a hole at its last instant; time before that still seals. So does one whose standby got no core for 100 ms during such a write. On a busy machine with ext4, no append blocked for a millisecond in 400 s of one every 5 ms.
A line that follows a quiet 2 ms wakes the standby, as other file calls do, which L5 measured at about 8 µs. The ring's header has a new word, which an older agent ignores, so agents must be upgraded before services. Without `/proc` the process waits as before, and so it does for `println`, a panic's text, `RawSyscall`, a goroutine that has a private thread, and any but the main one during `init`.
