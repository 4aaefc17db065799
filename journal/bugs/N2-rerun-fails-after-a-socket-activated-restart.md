# N2: a rerun failed after a socket-activated restart

State: fixed

**How it showed.** A supervisor held a service's listener, and the service restarted once. The window replayed exactly, but a rerun exited 1: "the simulation cannot reproduce".
**Cause.** No log has the bind or the listen of an inherited listener. In the new life it was taken for a device, so its accepts bound no socket, and the replies on them went nowhere. A checkpoint lists it as a stream.
**Fix.** Any descriptor that accepts is a listener, from the `dup` that made it. Its address is its own, or that of a connection which it accepted. A dial between two lives is refused, and is a guess, since the supervisor would have queued it.
**Test.** `TestAListenerThatASupervisorPassedOnTakesDials`.
