# QU7: plain numbers are called binary data

State: open

**Found by** an independent test of the fixes to searches and links.
**How it showed.** A search named a JSON array of 80 weights, from 20 to 250, as binary data that it had not searched.
**Cause.** The fix of [printed bytes](N-search-misses-printed-bytes.md) names any list of over 64 numbers below 256 that often crosses 128.
**Tried.** Nothing, for lack of time. Undoing that fix is worse: a long list of compressed bytes would be missed with no word.
**Test.** `TestKnownIssuePlainNumbersAreCalledBinary`
