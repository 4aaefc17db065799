# QT4: a second writer of a stdout pipe holds up a service, or hangs it

State: open

**Found by** an independent test of the driver.
**How it showed.** A child printed to the service's stdout pipe, whose reader stalled for 400 ms. Every goroutine stood still as long, against under 10 ms in stock Go. When the reader was one of the service's own goroutines, it hung for good.
**Cause.** `output` (`shim/live/output.go`) polls the pipe, and then writes a line of up to 4,096 bytes on the one thread. The other writer fills the pipe between the two.
**No fix has been tried.** Short lines should use `RWF_NOWAIT` too, as long ones do. That changes how every line to a pipe is recorded across a kill, and does not help a FIFO.
**Test.** `TestKnownIssueAServiceThatReadsItsSharedStdoutHangs` in `test/conformance`.
