# A context.AfterFunc that set itself again took later requests' work

State: fixed

An independent test of the fix for [QK7](QK7-pending-context-afterfunc.md), which caused it, found it. Five updates each cancelled a context, whose function set the next one and made a call. The first trace had all five calls as certain. The last had none, and no caveat.

**Cause.** The function always worked for the request that had set it, and passed that on to the next.

**Fix.** A function that is set by the work of another `context.AfterFunc` works for whoever ends its context. Its calls are uncertain for the request that set it.

**Test.** `TestAnAfterFuncThatSetsItselfAgainWorksForEachCanceller`.

**Cost.** Each such update lists the next one's call as uncertain.
