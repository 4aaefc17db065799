# QU2: a word before a list of bytes hid them

State: fixed

**Found by** an independent test of the fixes to searches and links.
**How it showed.** `find` said that nothing holds a text that was logged, in gzip, with `payload % x`.
**Cause.** The fix of [printed bytes](N-search-misses-printed-bytes.md) took the `ad` for the list's first byte, and looked for a magic number only there.
**Fix.** A list is also decompressed from its first magic number, wherever that is.
**Test.** `TestAWordBeforeAListDoesNotHideItsCompressedBytes`
**Cost.** One more pass over each list.
