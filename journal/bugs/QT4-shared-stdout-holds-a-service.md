# QT4: a second writer of a stdout pipe holds up a service, or hangs it

State: fixed

**Found by** an independent test of the driver.
**How it showed.** A child printed to the service's stdout pipe, whose reader stalled for 400 ms. Every goroutine stood still as long, against under 10 ms in stock Go. When the reader was one of the service's own goroutines, it hung for good.
**Cause.** `output` (`shim/live/output.go`) polls the pipe, and then writes a line of up to 4,096 bytes on the one thread. The other writer fills the pipe between the two.
**Fix.** No line relies on a poll. A short one goes the way of long ones, with `RWF_NOWAIT`, and is recorded first as before.
A FIFO has no such write, nor has a pipe before Linux 6.4. There the driver still writes what seems to fit, but while the standby watches, so a write that blocks becomes a job (`writeEstimate`). Where there can be no standby, a worker writes the line.
**Rejected.** A worker for every line to a FIFO: each line would cost two changes of thread, and be [stamped after it is read](N-waiting-output-is-stamped-late.md).
**Left.** `println` [cannot wait for a job](N-slow-output-file.md).
**Test.** `TestAServiceMayReadAStdoutThatItShares` in `test/conformance`, with a pipe and a FIFO.
**Cost.** About four more quick system calls for each line to a pipe (reasoned).
