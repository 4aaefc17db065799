# N: a search silently misses compressed gRPC that net/http carries, and masked WebSocket frames

State: fixed

**How it showed.** Found by a tester of clients. For a gzip call to `grpc.Server.ServeHTTP`, `find` said that nothing held its text, and `history` that all was searched. A WebSocket client's messages were missed alike.
**Cause.** A search knew of just two things that hide text: `Content-Encoding` and TLS. It took all other bytes for plain.
**Fix.** The hooks mark a body with `Grpc-Encoding`, `Connect-Content-Encoding` or gRPC-Web's base64, and a search decodes its messages or names it. It looks in binary metadata and Connect's GET too.
It tries every other stream as WebSocket frames, as well as raw, and names one that it read only in part. It names what looks like HTTP/2's headers or compressed data, and with `--decoded` the protobuf that net/http carried.
The mask already withheld such bodies. It let out binary metadata in an HTTP head, and the protobuf of a Connect GET, and now hides those.
**Test.** `TestEnvelopedMessagesAreDecoded`, `TestAnEnvelopeThatCannotBeReadIsNamed`, `TestEncodedTextInAHeadIsFound` and `TestTextOnAPlainConnectionIsFoundOrNamed` in `internal/query/inspect`; `TestRPCsThatHTTPCarriesDoNotLeak`; `TestSearchesSeeAllThatWasSaid`
**Cost.** Three more lookups in each recorded HTTP header, and a few more passes over what is searched (not measured). Bytes that look like one of these by chance are named too. In a binary built before 0.5, such gRPC is named and not decoded, and gRPC-Web's base64 is neither.
**Checked.** Text was found at every end of connect-go's compressed Connect, gRPC and gRPC-Web calls, and of gorilla/websocket's messages with and without compression. A masked export held none of it. gRPC-Web's base64 was only made by hand, and WebSocket over HTTP/2 was not tried.
A review saw the four tests in `internal/query/inspect` and the mask's fail without the fix. A client sent a masked field in 36 messages: with three kinds of frame mask, compressed, and in fragments that were cut in and around its name. `export --mask` showed it in none, with or without `--about`. [Compressed frames swelled a search](N-websocket-frames-swell-a-search.md), and [a lone message could be missed](N-lone-websocket-message-is-missed.md).
