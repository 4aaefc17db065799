# L5: a slow file stops every goroutine

State: fixed

**How it showed.** While one goroutine opened a file that was held for 3 s, a 10 ms heartbeat stood still for 3 s.
**Cause.** `open`, `stat`, `close`, `getdents` and small reads and writes were taken to be quick, and made on the one thread.
**Fix.** They are still made there, but a standby thread looks every 0.6 ms (`shim/live/standby.go`). If it sees one call twice, it takes over the driver's stack and runs Go, and the call
becomes a job: a Pending event, flagged Late, and later its result. The first thread takes its place back when the call returns, and repeats any change of identity that it missed.
There is no hole, so a false alarm on a busy machine costs two events. On all cores, each thread makes such calls itself, outside the port's lock, and the process does not return to one thread until they have ended.
Sending every file call to a worker was rejected: it would add two context switches to each, and a wait for a core on a busy host.
**Test.** `TestASlowFileHoldsUpOnlyItsGoroutineAndReplays`, and `TestAnUnmodelledWaitHoldsUpOnlyItsGoroutine` (`leases`), in `test/conformance`
**Cost.** One more thread. A file call after a quiet 2 ms wakes it, and it then looks three times. Other goroutines wait up to 1.2 ms before it takes over. The log has a new flag.
Measured on a busy machine: a `stat` took 2.2 to 2.6 µs in a burst, against 1.9, and 28 to 32 µs after a pause, against 20 to 24.
`RawSyscall` still holds the thread, as it holds its P in stock Go, and so does the driver's one `fstat` of each descriptor that is read or written. Output to a file [has its own fix](N-slow-output-file.md).
**Checked.** Against a service with file calls, leases, FIFOs, children, signals, locked threads and changes of group all at once, with a checkpoint every 200 ms, SIGSTOP and turns on all cores: no crash or wrong byte, and each window without a hole replayed exactly. Panics, fatal signals and `execve` during a slow call end as in stock Go. Three new bugs were found and fixed: [leaked threads](N-children-leak-threads.md), [needless holes](N-outgrows-without-cause.md) and [lost signals](N-standby-is-another-thread.md).
