# L12: signal.Notify and signal.Ignore do not reach the kernel

State: fixed

**How it showed.** A handled SIGTSTP froze the service, and ignoring SIGCHLD left zombies.
**Cause.** The runtime's calls of `sigaction` were skipped.
**Fix.** The kernel holds the actions that it would under stock Go. A signal that reaches the handler and is not a fault is passed to the driver without touching Go's memory, and becomes an event.
**Test.** `TestSignalsAreTheKernels` (`job-control`, `ignored`) in `test/conformance`
**Cost.** None.
**Checked.** Children inherit the same masks and ignored signals before and after `signal.Reset`. Go's own tests of os, net, syscall, sync, time and net/http (1,526 programs) behave as under stock Go but for the documented `sendfile`, `splice` and bad-pointer cases, and none diverges.
