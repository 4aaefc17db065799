# An `error` fault broke the handshake of a server behind `h2c`

State: fixed

**Seen.** Under an `error` fault, no HTTP/2 connection could be made to a server that uses `golang.org/x/net/http2/h2c`.

**Cause.** net/http reads HTTP/2's preface, `PRI *`, as an HTTP/1 request, and the fault answered it with a 503.

**Fix.** The preface is no message. What follows it has no hooks, so the fault does nothing there, as on any other protocol.

**Test.** `TestHTTP2sPrefaceIsNoRequest` in `internal/shim/rpc`.
