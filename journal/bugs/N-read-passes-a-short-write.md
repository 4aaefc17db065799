# N-read-passes-a-short-write: a read takes more bytes than its write had

State: partly fixed

**How it showed.** A client with `TCP_NOTSENT_LOWAT` wrote 500 kB at a time to a server on the same busy cores. One window in six was refused as damaged: "it reads 303551 bytes from offset 0 of c.2797, which wrote only 196449".
**Cause.** A tag is sent before its write, and corrected if the kernel takes less. The reader looked at the tag, the writer then corrected it and wrote again, and the read took both writes' bytes.
**Fix.** A read takes only the bytes that were queued before it looked at the tags; one that cannot be limited looks again afterwards. None of 24 such windows is now damaged. Against lost corrections: a socket that has had a write cut short unexpectedly marks all later tags unsure, an unsure tag from another machine is used only once confirmed, and the last tag before an overflow is not used. What remains: between machines, if a socket's first such write has both its correction and the next tag lost or late, the window is refused as damaged. Next: count `TCP_NOTSENT_LOWAT` and its sysctl in the room of a socket.
**Test.** `TestAReadStopsAtTheEndOfAWriteThatWasCutShort`, `TestAnUncorrectedTagNamesNoRead` and `TestKnownIssueALostCorrectionJoinsTwoWrites` in `test/conformance`
**Cost.** Two long tags for each write on such a socket (reasoned). A read's first system call is an `ioctl` in place of a `poll`.
