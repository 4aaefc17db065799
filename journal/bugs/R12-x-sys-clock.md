# R12: x/sys/unix's Gettimeofday diverges

State: fixed

**How it showed.** The window was whole, and its replay faulted.
**Cause.** The hooks were in Go, and x/sys/unix jumps to the assembly beneath them, which calls the vDSO. So do packages that link to `runtime.nanotime1`.
**Fix.** Both are hooked at the assembly symbol.
**Test.** `TestFileCallsAreTheKernels` (`clocks`) in `test/conformance`
**Cost.** None.
