# N: a recorded service that closes every descriptor hangs

State: fixed

**How it showed.** A program that closes descriptors 3 and up as it starts, as daemons do, spun for ever when it was recorded.
**Cause.** The driver's epoll set, ring and claim had the lowest free numbers, and nothing kept the service from closing or replacing them.
**Fix.** They are moved to 232 and up (less under a limit below 256). `close` of one fails with `EBADF`, as it would in stock Go, and `close_range` with no flags passes over them. `dup2` onto one fails with `EBUSY`.
**Test.** `TestARecordedServiceMayCloseAllDescriptorsOrPickLowOnes` in `test/conformance`
**Cost.** Reasoned: three more system calls for each of those descriptors. A service that picks one of those high numbers for `dup2` gets an error that stock Go would not.
