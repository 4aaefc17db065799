# The request that cancelled a context lost the work that it set off

State: fixed

An independent test of the fix for [QK7](QK7-pending-context-afterfunc.md), which caused it, found it. One request set a `context.AfterFunc` to release a hold, and a second ended the context. The second's trace had no call and no caveat.

**Cause.** The function has two causes, and only the request that had set it was kept.

**Fix.** Its calls are uncertain for the other request, whose trace also says if the function is still at work.

**Test.** `TestAnAfterFuncMayBeForTheRequestThatEndedItsContext` and `TestATraceHasItsWorkOrSaysWhereItStopped`. `TestAFunctionThatAwaitsACancellationIsItsRequests` had demanded the silence, and now demands the doubt.

**Cost.** One more caveat in such a trace.
