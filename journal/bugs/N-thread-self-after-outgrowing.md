# N-thread-self-after-outgrowing: a file of /proc/thread-self cannot be read once a process returns to one core

State: fixed

**How it showed.** The read failed with `ESRCH`.
**Cause.** The file was opened by one of Go's threads, and those end when the process gives back its cores.
**Fix.** While the process has all cores, such a file is opened by one private thread that never ends, unless the goroutine has its own.
**Test.** `TestLockedGoroutinesHaveTheirOwnThreads` (`thread-self`) in `test/conformance`
**Cost.** One idle thread in such a process, whose figures are those that the file shows (reasoned).
