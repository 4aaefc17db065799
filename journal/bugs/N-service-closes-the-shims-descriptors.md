# N: a recorded service that closes every descriptor hangs

State: fixed

**How it showed.** A program that closes descriptors 3 and up as it starts, as daemons do, spun for ever when it was recorded.
**Cause.** The driver's epoll set, ring, claim and page tracker had the lowest free numbers, and nothing kept the service from closing or replacing them.
**Fix.** They are moved to 232 and up (less under a limit below 256). `close` of one fails with `EBADF`, as it would in stock Go, and `close_range` with no flags passes over them. `dup2` onto one [moves it](N-dup2-onto-the-shims-descriptor.md).
**Test.** `TestARecordedServiceMayCloseAllDescriptorsOrPickLowOnes`, `TestRecordingTakesNoLowDescriptor` and `TestCloseRangePassesOverTheDriversDescriptors` in `test/conformance`
**Cost.** Reasoned: three more system calls for each of those descriptors.
**Checked.** The first fix left the page tracker at 3 and 4: after `dup2(0, 3)` a service of 300 MB never took another checkpoint. Those two are moved now. Services with 5,000 descriptors, with children started as the numbers passed 232, with 300 extra files, with `select`, and with the limit lowered to 100 behaved as stock Go and replayed.
