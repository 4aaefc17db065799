# L12: signal.Notify and signal.Ignore do not reach the kernel

State: fixed

**How it showed.** A handled SIGTSTP froze the service, and ignoring SIGCHLD left zombies.
**Cause.** The runtime's calls of `sigaction` were skipped.
**Fix.** The kernel holds the actions that it would under stock Go. A signal that reaches the handler and is not a fault is passed to the driver without touching Go's memory, and becomes an event.
**Test.** `TestSignalsAreTheKernels` (`job-control`, `ignored`) in `test/conformance`
**Cost.** None.
