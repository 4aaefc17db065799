# L13: mlockall takes 10 GB

State: fixed

**How it showed.** A service that called `mlockall(MCL_CURRENT)` became over 10 GB resident, against 45 MB in stock Go.
**Cause.** The kernel fills every accessible mapping, and the shim had reserved that much for buffers and workers.
**Fix.** The driver adds `MCL_ONFAULT`, so each page is locked once it exists. A worker's memory is mapped only when it is first needed.
**Test.** `TestLockingMemoryDoesNotFillTheShimsReserves` in `test/conformance`
**Cost.** No page is ever swapped out, but the first touch of one still faults. Measured: 2 MB resident after the call.
**Checked.** By reading, and by the case that first showed it. Nothing was found.
