# QT1: a long line to a FIFO dropped the service's lock on it

State: fixed

**Found by** an independent test of the driver's fixes. No release had it.
**How it showed.** Two services shared a FIFO as stdout, and printed under `F_SETLKW`. Over 360 of 400 reports had the other's lines inside. Under a seccomp filter that kills for `open`, which Go never calls, such a line killed the service.
**Cause.** An attempt at [late stamps](N-waiting-output-is-stamped-late.md) opened the FIFO again for each try. Closing any descriptor of a file releases the process's POSIX locks on it.
**Fix.** That attempt was undone.
**Test.** `TestOutputToAFIFOKeepsTheServicesLock` in `test/conformance`.
