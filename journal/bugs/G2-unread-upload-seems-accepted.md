# G2: closing with input unread gives a clean end

State: fixed

**How it showed.** A client took a lost upload for a delivered one, and `poll` and `FIONREAD` missed waiting input.
**Cause.** The driver read a tagged stream ahead of the service, so the kernel had nothing unread.
**Fix.** Tags now travel on a UDP socket of their own ([agreeing-on-tags](../agreeing-on-tags.md)). Nothing is read ahead.
**Test.** `TestSocketsAnswerAsInStockGo/unread` in `test/conformance`
**Cost.** See [K7](K7-exit-drops-written-bytes.md), which has the costs of sending tags out of band.
