# TL4: in a rerun, a blocking `connect` returns `EINPROGRESS`

State: open

**Found by** a test of the fixes to the shim.
**How it showed.** A service that dials with `syscall.Connect` on a socket that blocks panicked in a rerun, and not live. No guess was listed.
**Cause.** The simulated kernel answers every new stream as if it did not block.
**What is left to try.** Follow the socket's flag, and stop the process with a guess, or hold it for the round trip. Nothing was tried.
**Test.** `test/known/testdata/TL4-rerun-fails-a-blocking-connect.py`, which is expected to fail.
