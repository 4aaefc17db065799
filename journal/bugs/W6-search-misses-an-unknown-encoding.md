# W6: a search silently misses text in an encoding that it does not know

State: fixed

**How it showed.** A Kafka producer sent an order's id in a Snappy batch, which has no magic number. `find` said that nothing held the id, and named nothing as not searched. So it did for base64, for URL and JSON escapes, and for a binary body that the server never read.
**Cause.** Bytes were taken for searched unless a detector recognized them.
**Fix.** Bytes are named unless they are shown to be plain, and more encodings are undone. See [search-coverage.md](../search-coverage.md).
**Test.** `TestTextIsFoundBeneathAnyTwoEncodings` and `TestWhatIsNotFoundIsNamed` in `internal/query/decode`; `TestTextOnAPlainConnectionIsFoundOrNamed` and `TestABodyThatNobodyReadsIsNamed` in `internal/query/inspect`.
**Cost.** A fleet with a binary protocol gets a line of `Not searched:` from every search.
