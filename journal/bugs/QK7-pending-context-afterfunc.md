# A request whose context.AfterFunc was still to fire looked finished

State: partly fixed

An independent test of the archive found it. A request set a hold to be released by `context.WithTimeout` and `context.AfterFunc`, after the window's end. Its trace had nothing missing.

**Cause.** All timers of package `context` were exempt from unfinished work.

**Fix.** They count. Cancelling a context stops its timer, so the usual `defer cancel()` leaves no caveat.

**Test.** `TestADeadlineThatIsStillSetIsWork`.

**Cost.** A request that never cancels a context has "a timer is still set" until the deadline, though nothing may wait for it.

**What is left.** The runtime does not note `context.AfterFunc` itself. If the context has no deadline that the request set, the pending function is not listed, and its work goes to whoever ends the context. Next: note the registration as the setting of a timer.
`TestKnownIssueAFunctionThatAwaitsACancellationIsUnseen` is expected to fail.
