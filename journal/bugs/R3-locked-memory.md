# R3: a window diverges after mlock

State: fixed

**How it showed.** Memory differed at the next checkpoint.
**Cause.** The runtime's `madvise` fails for locked pages, which a replay does not have, and the runtime remembered that.
**Fix.** The runtime's `madvise` maps fresh pages where it cannot empty them, as stock Go does, and always reports success, so Go's memory never holds the machine's answer.
**Test.** `TestMappingsAreTheKernels` (`locked-pages`) in `test/conformance`
**Cost.** None.
**Checked.** `MADV_DONTNEED` on a locked mapping fails as under stock Go.
