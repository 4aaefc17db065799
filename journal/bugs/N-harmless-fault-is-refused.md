# N: a fault that spares nothing is refused, and a refused crash still kills

State: fixed

**How it showed.** Found by a review of the fix for [N-fault-misses-a-sender-with-no-tags](N-fault-misses-a-sender-with-no-tags.md), before any release. A fault between two services whose connections all had tags was refused if either also had an inherited listener for outside clients, a pair of IPv4 and IPv6 listeners on one port, or two multicast sockets. 0.4 applied all three correctly. And a crash in a refused file killed its process.
**Cause.** Any socket without tags was taken to mean that the fault would spare something. The hosts said so only in their receipts, once the faults were in force.
**Fix.** Agents report untagged TCP traffic whether or not there is a fault. `fault apply` reads the reports first, and refuses only if both ends of such traffic are processes that the fault would have to tell from the outside.
**Test.** `TestAListenerForOutsidePeersDoesNotStopAFault` and `TestARefusedFaultHasNoEffect` in `test/fleet`; `TestOnlyAFaultThatSparesARecordedSenderIsRefused` in `internal/inject`
**Cost.** With `faults: true`, a host that has untagged TCP traffic posts its receipt every 20 s and when its list changes, with about 120 bytes for each of up to 128 entries. Recorders hold it, and hosts do not. Its collector looks at each open socket once for each summary. Reasoned.
**Checked.** On a real fleet, the three cases above fired again, with a warning. A metrics port, outside clients, an outside database and a proxy gave neither a warning nor a refusal.
By reading, `TestAFaultThatWouldSpareAListenerWithNoTagsIsRefused` refuses what it did, and now also wants each harmless fault to succeed with no warning.
