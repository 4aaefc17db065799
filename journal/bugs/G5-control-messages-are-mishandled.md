# G5: control messages are lost or mangled

State: fixed

**How it showed.** Credentials did not arrive, a truncated message had no `MSG_CTRUNC`, passed descriptors leaked, and a refused `sendmsg` seemed to succeed.
**Cause.** The driver received control messages itself, and imitated the kernel.
**Fix.** Tags now travel on a UDP socket of their own ([agreeing-on-tags](../agreeing-on-tags.md)). `sendmsg` and `recvmsg` are the service's own calls.
**Test.** `TestSocketsAnswerAsInStockGo/credentials`, `TestSocketsAnswerAsInStockGo/badcontrol` in `test/conformance`
**Cost.** See [K7](K7-exit-drops-written-bytes.md), which has the costs of sending tags out of band.
