# N-tag-test-one-write-short: `TestTagsOverLoopbackAreShort` could fail by chance

State: fixed

**How it showed.** By reading, and by counting: twelve runs had 401 or 403 writes, where the test demands 400.
**Cause.** The test's. It stopped the client after 200 lines, of which the first is the greeting. A client that was held up between its last line and its look for the stop file leaves 399 writes.
**Fix.** It waits for 201 lines. What it demands is unchanged.
**Test.** `TestTagsOverLoopbackAreShort` in `test/conformance`
**Cost.** None.
