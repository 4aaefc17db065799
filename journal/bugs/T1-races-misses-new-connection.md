# T1: `races` misses a race on a new gRPC connection

State: fixed

**How it showed.** Two concurrent requests were not listed as a race when one was the first on its connection.

**Cause.** The connection's setup frames joined the two processes before the second delivery, so the pair looked ordered.

**Fix.** For gRPC, the order of two deliveries is judged by their whole messages. Doing so for HTTP would invent a race after a streamed reply.

**Test.** `TestAHandshakeDoesNotHideARace` in `internal/query/inspect`

**Cost.** None.
