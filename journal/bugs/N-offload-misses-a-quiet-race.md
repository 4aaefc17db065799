# N: with offload, a data race that changes no event goes unnoticed

State: fixed

**Found by** a review of the journal.
**How it showed.** An offloaded goroutine summed a variable that another kept changing. The live sum was 304,531,646,533, and `state` showed 599,999,811,063, with exit 0.
**Cause.** A replay runs each stretch at its end, and compares only events and checkpoints. A rerun starts from such memory too, and does not look ahead for a divergence.
**Tried.** No fix was written, since none is complete. A digest of the stack at each stretch's end misses what the stretch has stored in the heap. A digest of the heap is a checkpoint for each stretch.
To see every race, each read of a stretch must be checked, as Go's race detector does at several times the CPU. That would undo what offload is for.
**Fix.** The race cannot be found, so `state` no longer claims the value. From a segment's first offload until its next checkpoint, `as_live` is `unproved`, and `state` and `step` mark each value that they print. Any value may depend on one that raced, so no finer mark would be true.
A log of 0.7 lacks the mark of that first offload, and was at first taken to be serial throughout. The end of each stretch says how long ago it began, which gives the same bound to within a few events (`replay.SerialThrough`).
**Test.** `TestAValueThatARaceMayHaveChangedIsUnproved` in `test/conformance`.
