# KB17: a replay on workers did not compare senders with readers

State: fixed

**Found by** a review of what a dealt replay verifies.
**How it showed.** A read whose tag named the wrong write diverged in a pulled window, and was exact on workers.
**Cause.** A segment that runs alone takes its reads from its host's cache, and nothing held those against the writes.
**Fix.** Each outcome lists the writes that it made and took, with a hash of each. [Whoever deals compares them](../dealt-replay.md#senders-and-readers), and a pair that differs is replayed in one task, which gives the verdict.
**Test.** `TestATagThatNamesTheWrongWriteIsNotExactOnWorkers`, and `TestListsDifferOnlyForWhatWasNotReadAsItWasWritten`, which is seeded.
**Cost.** About 4 bytes for each tagged write and each cached read, in the leader's memory and in stored results: under 2 GB at full size, by estimate. A pair whose write was read only in part is replayed twice. A large window's ends are still as recorded, and its report says so.
