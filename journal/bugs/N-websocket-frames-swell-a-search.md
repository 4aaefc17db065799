# N: an outside client's WebSocket frames swell a search

State: fixed

**How it showed.** Found by a review of [the fix that reads those frames](N-search-misses-framed-messages.md). After a client had sent 1 MB of compressed messages, `find` took 1.6 GB and 20 s of CPU. After 1 MB of empty ones, it took 30 s. No release had this.
**Cause.** Each message had its own bound and its own decompressor, and all the messages of one read were held together.
**Fix.** A stream may expand to 1 MiB and 256 times its size in each epoch, as an HTTP body may, and one read to 16 MiB. Beyond that it is named as not searched. Decompressors are reused, a result keeps 8 KiB on either side of its text, and a connection's history is freed when its descriptor is used again.
**Test.** `TestCompressedFramesExpandWithinBounds` in `internal/query/inspect`, which fails without the fix, and `TestALongCompressedStreamIsReadWhole`
**Cost.** An honest stream that is compressed over 256 times is read only in part, and named.
**Checked.** The same two windows now take 0.5 s and 135 MB, and 0.6 s and 69 MB.
A tester sent four streams of 1,500 masked messages: compressed with and without a shared history, compressed in one write, and not compressed. All 16 texts that were sought were found, among them one at the end of a compressed message of 60 kB.
