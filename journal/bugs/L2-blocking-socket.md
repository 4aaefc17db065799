# L2: a socket in blocking mode stops every goroutine

State: fixed

**How it showed.** After `File.Fd` on a copy of a listener or a connection, the next `Accept` or `Read` stopped the whole process until that socket had input.
**Cause.** The driver took every socket of package net to be non-blocking for life. The mode belongs to all descriptors of a socket, and was changed through another one.
**Fix.** For a listener, and for a socket that has been copied or had its flags set, the driver asks the kernel for the mode before each call, and gives a call that would wait to a worker. It does so for a non-blocking pipe or terminal too.
**Test.** `TestAWaitHoldsUpOnlyItsGoroutineAndReplays` (`accept`, `read`, `pipe`) in `test/conformance`
**Cost.** One more system call for each `accept`, and for each read or write of such a socket or pipe. Reasoned.
**Checked.** A datagram socket set to block, and a pipe given to a child, behaved as in stock Go. A pipe set to block through another descriptor still stopped the process, which is now fixed.
