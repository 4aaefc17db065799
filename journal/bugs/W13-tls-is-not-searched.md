# A search could not see through TLS to a database

State: fixed

Only net/http and gRPC set the hook that shows a TLS session's plain bytes. So a statement that pgx sent with `sslmode=require`, or a request through x/net's own HTTP/2, was named as not searched.

Every `tls.Conn` now sets it before its handshake. `inspect.Wires` gives outgoing plain bytes to the next write, and incoming ones to the latest read. It drops ciphertext only while TLS's framing holds, so a connection that goes back to plain text is still searched.
x/net's HTTP/2 still shows as reads and writes, and its compressed headers are named as not searched.

`TestASearchSeesThroughTLS` covers it.
