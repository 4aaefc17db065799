# R2: an out-of-memory crash diverges

State: fixed

**How it showed.** The replaying machine granted what the live one had refused.
**Cause.** The runtime's `mmap` does not cross the port.
**Fix.** A refusal opens a hole that says so. All that came before replays. Replaying the refusal itself would need an event for each `mmap` of the runtime, which was not tried.
**Test.** `TestMappingsAreTheKernels` (`refused-memory`) in `test/conformance`
**Cost.** Sealed time: the crash itself is in a hole.
