# N-sender-behind-snat-is-outside: a recorded sender behind SNAT or a TCP proxy can be shown as outside

State: fixed

**How it shows.** On a connection that is not HTTP or gRPC, or has no header, the server's reads have the peer `outside`, although a recorded process wrote them. Their bytes are stored, so replay is exact.
**Cause.** The two ends share no address. `pairing` then joins them by a read or write of at least 16 bytes that one client's end and one server's end alone have, and calls the peer `unknown`. Short messages give no such sample, nor do connections that all carry the same bytes.
**Fix.** Every unpaired end offers up to three writes as probes, and every unpaired reader sums its bytes at those places, however its reads divide them. Ends that share a probe, at times that fit, are `unknown`, without being joined. Equal untagged datagrams are too.
For windows that lack the other log, a summary has a digest of each connection's first bytes. While any host is silent, all that is accepted from a private address is `unknown` there, since that host may have dialled it.
**Rejected.** Probing a server's first write always: two servers of one kind begin alike, so outside clients of a recorded one would be `unknown`. Calling every private peer `unknown` in a partial window: `history` would lose `outside` for its own client.
**Limits in 0.7.** An outside probe that sends the same bytes as an unpaired recorded client is `unknown`. A proxy that changes the bytes, as one that ends TLS does, is itself the peer. So is a translator whose recorded client is not in the window, if its first write was not read as one, or its host was silent and the translator is on loopback or public. A digest of a fixed few bytes would mend the first, but those are alike in most protocols.
`peers` lists a translator's own address as `outside`.
**In 0.8.** Unlinked traffic with a [route](../peers.md) is always `unknown`. So is a client at the address of a host whose recorded processes dialled a translated address with no header. In a partial window, so is any private client while some recorded process's raw connection to a possible proxy has no counterpart; an HTTP client only if that connection was answered in HTTP or TLS. A proxy on loopback or at a public address is itself the outside peer, unless it is declared as a route.

**Test.** `TestAClientWhoseFirstWriteWasDividedBehindARelayIsNotOutside` and `TestPeersAreProvedOrDeclaredOnRandomNetworks` in `internal/seal`; `TestARecordedPeerBehindARelayIsNotOutside` in `internal/query/inspect` and in `test/fleet`.
