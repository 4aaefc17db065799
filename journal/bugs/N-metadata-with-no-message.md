# N-metadata-with-no-message: gRPC metadata is missed, or listed at a later reply

State: fixed

**How it showed.** `find` missed the metadata and the header of a stream that had no message. It listed a client's metadata at the server's first reply, a second later.
**Cause.** Metadata was shown only with the call's first message, in either direction.
**Fix.** It is also shown as it is sent or received, and a search lists that as a part unless a message in the same direction follows within 250 ms.
**Test.** `TestSearchesSeeAllThatWasSaid` in `internal/instrument`; `TestMetadataWithNoRequestIsFoundWhereItPassed` in `internal/query/inspect`
**Cost.** One more call of the port, with no event, at each end of a gRPC call (reasoned).
**Checked.** `search` in `finder_test.go` had been widened to accept the text in the body or the metadata, for every test. Now only the test of metadata looks there, and only there; the others demand it in the body again.
