# N-archive-cannot-keep-up: the archive fell behind without bound

State: fixed

**How it showed.** With 16 busy hosts and a bucket that answered in 500 ms, the lag reached 83 s in 128 s. Retention waits for the archive, so the recorders would fill.
**Cause.** Each chunk took a HEAD and a PUT, eight at a time.
**Fix.** A turn's chunks go into packs, with one index for each minute. See [archive.md](../archive.md#packs).
**Test.** `TestATurnWritesAFewObjectsHoweverManyChunksItCopies`, `TestAChunkThatIsNamedAgainIsFoundFromThatTime` and `TestAChunkOfAnEarlierReleaseIsRead` in `internal/store/archive`
