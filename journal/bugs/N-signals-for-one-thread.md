# N-signals-for-one-thread: SIGPIPE from a blocking write, and a tgkill of a locked goroutine, are lost

State: fixed

**How it showed.** `signal.Notify` never delivered them.
**Cause.** Linux sends them to one thread. Workers and private threads block every signal, and only the polling thread's were read.
**Fix.** A job that ends in `EPIPE` raises SIGPIPE as an event, unless it had `MSG_NOSIGNAL`. Any other call that does has its thread's signals read at once. A `tkill` or `tgkill` of a private thread goes to the process.
**Test.** `TestSignalsAreTheKernels` (`broken-pipes`, `to-a-thread`) in `test/conformance`
**Cost.** One more system call after each `EPIPE` (reasoned).
