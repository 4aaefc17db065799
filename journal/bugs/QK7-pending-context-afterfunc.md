# A request whose context.AfterFunc was still to fire looked finished

State: fixed

An independent test of the archive found it. A request set a hold to be released by `context.WithTimeout` and `context.AfterFunc`, after the window's end. Its trace had nothing missing.

**Cause.** All timers of package `context` were exempt from unfinished work.

**Fix.** They count. Cancelling a context stops its timer, so the usual `defer cancel()` leaves no caveat.

**Test.** `TestADeadlineThatIsStillSetIsWork`.

**Cost.** A request that never cancels a context has "a timer is still set" until the deadline, though nothing may wait for it.

**With no deadline.** The runtime did not note `context.AfterFunc` itself, so the pending function was not listed, and its work went to whoever ended the context. It is now noted as a timer is: set, stopped and fired. One that was set before the replay began is uncertain for whoever ends the context.
`TestATraceHasItsWorkOrSaysWhereItStopped` and `TestAFunctionThatAwaitsACancellationIsItsRequests` show it. It costs two notes for each, and needs a rebuild.
