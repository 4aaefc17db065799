# A message with a large head was `outside` behind a proxy

State: fixed

**Found by** a reading of the limits that the documents admit.
**How it showed.** Both ends of a call with a 3.2 KB cookie named the peer `outside`.
**Cause.** Such a head gets no tag, and an HTTP proxy changes the bytes, so nothing showed a recorded peer.
**Fix.** A request with no tag is `unknown`, with its replies, if another process has the opposite end of one with the same method within 5 s. So is a reply with no tag to a request that had one. Linking by method and time was rejected as a guess.
**Limit in 0.7.** The proxy must keep the path, and the window must hold both ends.
Pairing cannot do better: a rewritten path leaves the same logs as a call to an outside server beside an outside client's request. The send would have to record that its tag was left out for its size.
**In 0.8.** A send now records that its tag was withheld. It then matches a request of any method, and the summaries pass that on to windows that lack the other end.

**Test.** `TestALargeHeadWhosePathAProxyRewritesIsNotOutside` and `TestAMessageWithNoTagBehindAProxyIsNotOutside` in `internal/query/inspect`; `TestARequestWhoseTagWasWithheldIsNotOutsideAtEitherEnd` in `internal/seal`.
**Cost.** A pull that has such messages reads its logs up to twice more. An outside client's request of the same method and time is `unknown` too.
