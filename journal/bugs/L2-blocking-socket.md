# L2: a socket in blocking mode stops every goroutine

State: fixed

**How it showed.** After `File.Fd` on a copy of a listener or a connection, the next `Accept` or `Read` stopped the whole process until that socket had input.
**Cause.** The driver took every socket of package net to be non-blocking for life. The mode belongs to all descriptors of a socket, and was changed through another one.
**Fix.** For a listener, and for a socket that has been copied or had its flags set, the driver asks the kernel for the mode before each call, and gives a call that would wait to a worker.
**Test.** `TestAWaitHoldsUpOnlyItsGoroutineAndReplays` (`accept`, `read`) in `test/conformance`
**Cost.** One more system call for each `accept`, and for each read or write of such a socket. Reasoned.
