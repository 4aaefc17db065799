# N: an HTTP request that `drop` has lost is answered with `100 Continue`

State: fixed

**How it showed.** Found by a review of the fix for [a lost upload](N-lost-upload-outlasts-its-drop.md). Under a `drop`, a client that sent `Expect: 100-continue` got `100 Continue` and sent its body, on HTTP/1 and HTTP/2. A server that never had the request could not have answered (P42). The handler did not run, and the call failed as the fault expired. By reading, 0.4 does the same.

**Cause.** The server reads and discards the body of a lost request, and net/http sends `100 Continue` at the first read.

**Fix.** The hooks clear each protocol's mark that the answer is due, before that read.

**Test.** `TestRPCHooks` in `internal/instrument`, over HTTP/1 and HTTP/2.
