# N: in a rerun, a read of a pipe that was blocked at the change fails

State: fixed

**How it showed.** Found by a review of [the fix for pipes](N-rerun-repeats-a-pipes-bytes.md). A blocking read, as of standard input, returned `EAGAIN`.
**Cause.** The recorded call ends at the poll that found it done. Its bytes had the time at which they were collected, which is later.
**Fix.** A read that has been woken gets its bytes.
**Test.** `TestAReadThatWasBlockedAtTheChangeGetsItsBytes` in `internal/rerun/simkernel`
**Cost.** None.
