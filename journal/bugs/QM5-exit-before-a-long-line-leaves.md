# QM5: an exit while a long line waits at a full pipe makes a hole

State: fixed

**Found by** an independent test of the core.
**How it showed.** Stdout was a full pipe, a line of over 64 KiB had yet to get a byte in, and main returned. The time was broken, though nothing was lost.
**Cause.** A line that is longer than the pipe is announced to the agent before its first try. An exit ended that announcement only if some bytes had left.
**Fix.** It ends it in any case (`shim/live/pipe_output.go`).
**Test.** `TestAnExitBeforeAnyOfALongLineHasLeftIsExact` in `test/conformance`.
**Cost.** None.
