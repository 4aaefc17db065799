# R13: one request written by hand links each later message to the wrong one

State: fixed

**How it showed.** `check` called a good window damaged, and a history held another order's call.
**Cause.** The two ends number HTTP/1 messages by counting, and only the server had counted the dialer's own request.
**Fix.** If a connection has been both written and read before net/http gets it, or has carried application data under TLS, that end numbers its requests in a range that the other never reaches. They are linked to none. A link also requires equal methods. A server that answers a request by hand under TLS before net/http gets the connection is covered only by that second rule.
**Test.** `TestSearchesSeeAllThatWasSaid` in `internal/instrument`
**Cost.** Messages on such a connection lose their links, even if the dialer's exchange was not HTTP. `why` still follows their reads and writes.
**Checked.** Its test fails without the fix, and its case passes. Links through a reverse proxy, and after a 103 reply, are right.
