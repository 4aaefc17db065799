# N-blocked-goroutines: 300,000 blocked goroutines cost 21.7 ms a round trip

State: fixed

**How it showed.** Each request to a service with many goroutines blocked on channels took as long as a walk over all of them.
**Cause.** Each time the process went idle with no timer, the check for a deadlock looked at every goroutine until it found one that waited for input.
**Fix.** It first looks at the counts of goroutines that wait for a descriptor, a job or a signal, and walks only when all are zero.
**Test.** `TestBlockedGoroutinesDoNotSlowAWait` in `test/conformance`
**Cost.** None.
**Checked.** The counts gave no false deadlock for waits on a signal, a FIFO or a closed listener, and missed no true one.
