# N: a delayed HTTP/2 upload silently delays the other uploads on its connection

State: fixed

**How it showed.** Found by a tester of clients. With a POST of 3 MB made 1 s late by `rerun --delay`, one of 100 bytes that was sent 200 ms later took 803 ms, and the rerun listed nothing.
**Cause.** The server has accepted a held request, and its unread body uses up the connection's flow-control window.
**Fix.** A rerun lists an assumption if, during a hold, that window is full, the connection has another request, and some body has yet to come. The other uploads still wait, under a live fault too, and the documents now say so.
The credit is not given back: each held request could then buffer 1 MB in a live service, which is 250 MB for one connection.
**Test.** `fillsWindow` in `TestRPCHooks`
**Cost.** A test and an atomic swap for each frame that a recorded HTTP/2 server reads (not measured).
