# N: a lost HTTP request whose body is still coming outlasts its `drop`

State: fixed

**How it showed.** Found by a review of the fix for [requests that keep their server open](N-held-request-keeps-its-server-open.md). A client streamed a body with no end, and would have had the reply's head at once.
Under a `drop` of 3 s, its call still hung 8 s after the fault had expired, on HTTP/1 and HTTP/2 (P44). An HTTP/2 server's `Shutdown` waited for it too.

**Cause.** The server read the whole body of a lost request before it began to wait for the fault's end. So a slow upload put that off, and an endless one put it off for good.

**Fix.** Another goroutine reads the body during the wait, and a read deadline in the past stops it when the wait is over.

**Test.** `TestRPCHooks` in `internal/instrument`, with `losesUpload` in `unseen.go`.

**Cost.** One more goroutine for each lost HTTP request. Reasoned.

**Checked.** With Go 1.26 and 1.27.3, both calls failed as the fault expired, and the HTTP/2 server stopped in 2 ms. The windows replayed. The loads on [the other page](N-held-request-keeps-its-server-open.md) passed with this fix too. No second person has tried to break it.
