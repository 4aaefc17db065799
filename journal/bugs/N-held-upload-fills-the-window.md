# N: a delayed HTTP/2 upload silently delays the other uploads on its connection

State: fixed

**How it showed.** Found by a tester of clients. With a POST of 3 MB made 1 s late by `rerun --delay`, one of 100 bytes that was sent 200 ms later took 803 ms, and the rerun listed nothing.
**Cause.** The server has accepted a held request, and its unread body uses up the connection's flow-control window.
**Fix.** When that window is full and the connection has another request, the server gives the client credit for the held bodies. It takes that back as handlers read, once nothing is held.
It gives at most 16 MB, or one connection could buffer 250 MB in a live service. Beyond that, other uploads wait, and a rerun lists an assumption.
**Test.** `fillsWindow` in `TestRPCHooks`
**Cost.** Up to 16 MB for each connection with held uploads, and a test for each frame that a recorded HTTP/2 server reads (not measured).
**Checked.** A review sent about 2,100 uploads of up to 2 MB, 24 at once on one connection, with no fault and under live delays of 0.3 s and 3 s. Some were cancelled, and some never read. No connection was lost, every hash was right, and the window replayed exactly. That was with Go 1.26. Not tried: a server whose window is within 16 MB of 2 GiB and full, where by reading the credit could overflow it and cause a panic.
