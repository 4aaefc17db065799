# O18: a rerun lost a proxy's edits to replies, and presumed that it never tries again

State: fixed

**Who found it.** A review of the journal.
**How it showed.** A header that nginx adds was missing from every reply after the change. A new 503 went to the client, though many proxies would try again.
**Cause.** The model knew only the client's form of a recorded reply.
**Fix.** A replay now gives the server's form too, and a reply is edited as a recorded one was, in HTTP/1 and HTTP/2. That is a guess if the edit depends on the reply, or varies and the request is new. A 5xx, or gRPC's `UNAVAILABLE`, is a guess unless the recording has the proxy pass one on. A body is not compressed as the proxy would.
**Test.** `TestAProxysHeadersAreKeptAndItsQueueAndRetriesAreNotPresumed` in `test/verdicts`; `internal/rerun/httpwire/replies_test.go`
**Cost.** One more replay of each HTTP/1 server behind a proxy. `--fail` behind a proxy is `inconclusive` in a recording with no such error.
