# QU7: plain numbers are called binary data

State: fixed

**Found by** an independent test of the fixes to searches and links.
**How it showed.** A search named a JSON array of 80 weights, from 20 to 250, as binary data that it had not searched.
**Cause.** The fix of [printed bytes](N-search-misses-printed-bytes.md) names any list of over 64 numbers below 256 that often crosses 128.
**Fix.** A list is plain if compressed or encrypted bytes would look so less than once in 100,000 times: its range is too narrow, or no value comes twice. Any other long, scattered list cannot be told from ciphertext, by any test.
Eighty weights drawn from 20 to 250 are such a list, since 1 in 400 of random lists has as narrow a range. It is no longer called binary data. The answer says that it was searched as numbers, and that only what it would stand for as ciphertext was not.
**Rejected.** Calling it plain: a long list of encrypted bytes would be missed with no word.
**Test.** `TestAListIsNamedOnlyIfItCouldBeCompressedOrEncrypted` in `internal/query/decode`.
