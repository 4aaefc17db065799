# L4: closed connections stay open

State: fixed

**How it showed.** Stalled clients used up a service's descriptors, and never got their reset.
**Cause.** A socket with buffered bytes was kept open under another descriptor, with no limit.
**Fix.** The driver buffers nothing, and a close is the service's own call.
**Test.** `TestSocketsAnswerAsInStockGo/stalled` in `test/conformance`
**Cost.** None.
