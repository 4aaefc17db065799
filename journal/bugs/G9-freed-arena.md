# G9: a freed arena diverges

State: fixed

**How it showed.** The replay's sandbox killed the process, as it did under `GODEBUG=efence=1`.
**Cause.** The runtime's `sysFault` calls `mprotect`, which the sandbox did not allow.
**Fix.** It is allowed. An image does not say which of the runtime's pages are protected or only reserved, so a fault on one opens a hole; that was the known divergence of `docs/exactness.md`.
**Test.** `TestMappingsAreTheKernels` (`freed-pages`, `reserved-memory`) in `test/conformance`
**Cost.** None.
