# QF4: a pause inside a write that overfills a socket or a pipe stalls the service, and makes a hole

State: partly fixed

**Found by** an independent test of the archive.
**How it showed.** A service was stopped for 2 s inside a large write to a reader that was not reading. It then stood still for another second, and had a hole.
**Cause.** A call is recorded first with its expected result. During a pause the agent takes that record, so that time can be sealed, and it can then not be amended. The driver waited a second for room to make the record true. Writes to Unix sockets, and all untagged ones on all cores, asked for more than fitted. Output to a full blocking pipe waited with no limit.
**Fix.** The driver waits a millisecond at most for room. If the record is still wrong, it is withdrawn: the process falls back to the messages level, logs `OpWithdrawn`, and records the call again as it went. The first record stays marked `unconfirmed`, and the next checkpoint makes the process exact. That covers pipes, output, datagrams, files and every call that is not a write.
A write to a connection is not withdrawn, since decoders and pairing would count its bytes twice. It asks for what will fit instead (`shim/live/room.go`), at every level and with or without a tag. For a Unix stream that is the kernel's own arithmetic, so no write is shorter than in stock Go. A full socket is answered with `EAGAIN` and no write.
A limit on unsent bytes (`TCP_NOTSENT_LOWAT`, or its sysctl) is lifted while such a write is finished, and then restored.
**Rejected.** A larger send buffer would do the same for the other cases, but `SO_SNDBUF` is capped by `wmem_max`, and ends the kernel's own tuning. Keeping the rest of the write in the driver would lose it at an exit, after the service was told that it had left. If the agent did not take the record, one paused process would stop all sealing.
**Tests.** `TestFillingAUnixSocketDuringPausesMakesNoHole`, `TestFillingASmallWindowDuringPausesMakesNoHole` and `TestReachingALimitOnUnsentBytesDuringPausesMakesNoHole` in `internal/shim/live`; `TestAPauseInACallThatIsRefusedMakesNoHole` in `test/conformance`.
**Cost.** One `getsockopt` more for each untagged write on all cores; it was not measured. The log has one new operation, which an older reader shows as an unknown call.

## Writes that may not be short (KB6)

**How it showed.** A TCP write by `sendmsg`, or under the service's own epoll, was not cut, since nothing would go on with the rest. If it overfilled during a pause, it made a hole.
**Fix.** The driver cuts every TCP write that means the same in parts, and the runtime asks again for the rest, until all has left or the socket is full (`port.Call.GoesOnAfter`). The service sees one call. No other goroutine runs between the parts on one thread. If the connection has failed meanwhile, the call returns what has left and the next one gets the error, as in Linux.
The runtime goes on after any short write. A flag in the record would spare one `EAGAIN`, but every simulated kernel would have to keep it.
**Rejected.** Withdrawing the record, as for pipes: over fifty files count a stream's writes, and each would have to skip it. Letting the record stand, and logging the writes that bring the rest as plain calls: that needs a copy of the rest, to prove it the same, and keeps the process at the messages level until its reader reads.
**Tests.** `TestFillingASmallWindowDuringPausesMakesNoHole` and `TestTheRestOfAWriteLeavesAResetForTheNextCall` in `internal/shim/live`; "partedwrites" and "wholewrites" in `TestSocketsAnswerAsInStockGo`. Two older tests had the kernel cut a write under the service's own epoll. It no longer does, so they demand that every sure tag is true.
**Cost.** One more event, an `EAGAIN`, each time a socket fills. Such a write is several events.

**Left.** A TCP write with a control message, `MSG_ZEROCOPY` or `MSG_OOB` does something else if it is made in parts, so it still makes a hole if it overfills during a pause. So does one that the kernel cuts for lack of memory. Neither stalls. `TestKnownIssueAPauseInATCPWriteThatCannotBeCutMakesAHole` shows it.
