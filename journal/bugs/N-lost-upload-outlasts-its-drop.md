# N: a lost HTTP request whose body is still coming outlasts its `drop`

State: fixed

**How it showed.** Found by a review of the fix for [requests that keep their server open](N-held-request-keeps-its-server-open.md). A client streamed a body with no end, and would have had the reply's head at once.
Under a `drop` of 3 s, its call still hung 8 s after the fault had expired, on HTTP/1 and HTTP/2 (P44). An HTTP/2 server's `Shutdown` waited for it too.

**Cause.** The server read the whole body of a lost request before it began to wait for the fault's end. So a slow upload put that off, and an endless one put it off for good.

**Fix.** Another goroutine reads the body during the wait, and a read deadline in the past stops it when the wait is over.

**Test.** `TestRPCHooks` in `internal/instrument`, with `losesUpload` in `unseen.go`.

**Cost.** One more goroutine for each lost HTTP request. Reasoned.

**Checked.** With Go 1.26 and 1.27.3, both calls failed as the fault expired, and the HTTP/2 server stopped in 2 ms. The windows replayed. The loads on [the other page](N-held-request-keeps-its-server-open.md) passed with this fix too.
A tester made 12 kinds of call over TLS, with Go 1.26: on HTTP/1 and HTTP/2, with no body, a whole one and an endless one, with and without `Expect: 100-continue`, and gRPC through `ServeHTTP`. Under a `drop` of 3 s each ended as the fault expired, in three runs. Then 1,080 calls met drops, delays and resets, and no reply was wrong. Each window passed `check` and replayed, and so did a rerun. In the two runs that waited for it, `Shutdown` took 1.1 and 5.8 s, and left no goroutine. The longer wait was not traced; net/http gives an unused connection 5 s. [A lost request gets `100 Continue`](N-lost-request-gets-100-continue.md).
