# G7: signals end the process wrongly

State: fixed

**How it showed.** SIGHUP after `signal.Stop` killed it under `nohup`; a raised SIGTERM came too late; a sent SIGBUS crashed the driver.
**Cause.** The shim did not know of actions other than Go's, read signals only at a poll, and let Go's handler run inside the driver.
**Fix.** As L12. Also, pending signals are acted on before `kill` and its kin return. While the process is on all cores they may still come up to 1 ms later.
**Test.** `TestSignalsAreTheKernels` (`ignored`, `raise`, `sent-fault`, `sent-fault-dumps`) in `test/conformance`
**Cost.** One more event for each call of `kill`.
**Checked.** `tgkill` and SIGPIPE were lost for threads other than the first; fixed (N-signals-for-one-thread).
