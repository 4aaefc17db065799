# N-bytes-of-no-message: text that net/http reads or writes outside a message is missed silently

State: fixed

**How it showed.** `find` said that nothing held the path of a request that net/http refused, a 103 reply's header, or the bytes that were read ahead of a hijack. From 0.2 it named them, but not under TLS, in HTTP/2's compressed headers, across two reads, or if a message on that connection held the text too.
**Cause.** These bytes are in no message, and a search saw only the reads and writes beneath them.
**Fix.** Hooks in crypto/tls, in net/http's HPACK and at gRPC's headers show a replay the plain bytes of connections that carry RPCs. A search counts the text in each form of a connection's bytes, and in its messages. If the bytes hold it more often, it names the event as not searched.
**Test.** `TestSearchesSeeAllThatWasSaid` in `internal/instrument`
**Cost.** Live, one call into the port that does nothing for each TLS record, and two for each field of an HTTP/2 header. A search scans those bytes once more. Reasoned. Binaries that 0.2 built lack the hooks.
**Checked.** Seven ordinary searches of Larkspur, over TLS and gRPC, with 50 to 22,000 results, named nothing as not searched. A search for the name of a gRPC method finds nothing, and names the connections that carried it. `TestRPCHooks` leaves out only the new parts, which belong to no message.
