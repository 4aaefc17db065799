# N-bytes-of-no-message: text that net/http reads or writes outside a message is missed silently

State: partly fixed

**How it showed.** `find` said that nothing held the path of a request that net/http refused, a 103 reply's header, or the bytes that were read ahead of a hijack.
**Cause.** Reads and writes beneath RPC messages were not searched, and these bytes are in no message.
**Fix.** A search looks in those reads and writes too. If they hold the text and no message of that connection does, it names the event as not searched. Under TLS, or in HTTP/2's compressed headers, such text is still missed. Next: hooks at those places in net/http, which show the bytes as parts.
**Test.** `TestSearchesSeeAllThatWasSaid` and `TestKnownIssueARefusedRequestUnderTLSIsNotSearched` in `internal/instrument`
**Cost.** A search scans those bytes once more (reasoned).
