# TM5: an unrecorded server is not noticed if its successor is slow to listen

State: open

**Found by** a test of the fixes to storage.
**How it showed.** A start script ran a stock build for 8 s, and then a recorded one that listened at the same address 8 s later. The first one's time was sealed, and named under `between_processes`.
**Cause.** The inventory compares the two addresses only for 5 s (`listenAllowance`).
**What is left to try.** A longer allowance, which keeps time open for as long after each slow start. It was not tried.
**Test.** `test/known/testdata/TM5-slow-listener-hides-a-stock-server.py`, which is expected to fail.
