# P3: a lost SYN leaves a connection without tags

State: fixed

**How it showed.** After a server's restart, `why` could not follow a connection for as long as it lasted.
**Cause.** Tags were agreed once, as the dial began.
**Fix.** Both ends count bytes from the start, so tags can begin at any time. The client looks for the listener again when the handshake ends, and then at least once a second while it uses the connection.
**Test.** `TestAConnectionGetsTagsOnceItsListenerIsKnown` in `test/conformance`
**Cost.** A failed `open` once a second for each busy connection to an outside peer (reasoned).
