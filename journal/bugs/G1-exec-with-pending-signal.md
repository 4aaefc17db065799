# G1: syscall.Exec with a signal pending dies of SIGSEGV

State: fixed

**How it showed.** An entry point never started its server.
**Cause.** Signals were unblocked for the next program while the driver's stack was in use, and Go's handler ran there.
**Fix.** Pending signals are acted on first, and the handler only notes one that comes later.
**Test.** `TestSignalsAreTheKernels` (`exec-pending`) in `test/conformance`
**Cost.** None.
**Checked.** `syscall.Exec` from a private thread gives the next program the stock mask and actions.
