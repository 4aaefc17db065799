# N-lost-tag-test-let-it-be-repeated: `TestAReadWhoseTagIsLostSaysSo` failed by chance

State: fixed

**How it showed.** Once in ten runs on a busy machine: "the server's reads are T". With a client that lingers for a second, it failed six times in six.
**Cause.** The test's. It let the server accept once the client had printed. A client that had not yet ended was asked for the missing tag, and rightly sent it again, so the tag was not lost.
**Fix.** The server accepts only after the client has ended. What the test demands is unchanged, and it passed ten times in ten with the lingering client.
**Test.** `TestAReadWhoseTagIsLostSaysSo` in `test/conformance`
**Cost.** None.
