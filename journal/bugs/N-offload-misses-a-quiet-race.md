# N: with offload, a data race that changes no event goes unnoticed

State: open

**Found by** a review of the journal.
**How it showed.** An offloaded goroutine summed a variable that another kept changing. The live sum was 304,531,646,533, and `state` showed 599,999,811,063, with exit 0.
**Cause.** A replay runs each stretch at its end, and compares only events and checkpoints. A rerun starts from such memory too, and does not look ahead for a divergence.
**Tried.** No fix was written, since none is complete. A digest of the stack at each stretch's end misses what the stretch has stored in the heap. A digest of the heap is a checkpoint for each stretch.
To see every race, each read of a stretch must be checked, as Go's race detector does at several times the CPU. That would undo what offload is for.
**Test.** `TestKnownIssueARaceThatChangesNoEventIsUnnoticed` in `test/conformance`.
**Cost.** None. Offload is off by default.
