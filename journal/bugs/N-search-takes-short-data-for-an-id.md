# N: a search takes a short compressed value in base64 for an id

State: open

**How it showed.** By design, and in the test below. Up to 64 bytes that are compressed with no magic number (raw deflate, Brotli, a Snappy block) or encrypted, and then written in base64, base32 or hexadecimal, are neither decoded nor named.
Two more cases were reasoned, and not run: a short compressed field of an RPC that parses as protobuf by chance, and opaque bytes in a request that net/http refuses, or in a chunked body that nobody reads.
**Cause.** Such a run looks just like a digest, a token or a trace id, which nearly every message has. See [search-coverage.md](../search-coverage.md).
**Tried.** Nothing yet. To name every such run would name every fleet in every search. Raw deflate and Snappy could be tried on each run, at a cost for each id; that would leave ciphertext.
**Test.** `TestKnownIssueAShortCompressedValueInBase64IsTakenForAnID` in `internal/query/decode`
