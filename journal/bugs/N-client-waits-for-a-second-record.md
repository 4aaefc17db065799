# N: a client waited for ever for a second record of TLS

State: fixed

**Found by** one run of `TestThePageLeadsFromAShipmentToItsCause`, whose window was kept.
**How it showed.** The rerun listed no assumption about a client that had been answered differently. That client never hung up.
**Cause.** The recorded reply was 3 bytes too long for Go's first record of TLS, and so took two writes. The rerun's was 38 bytes shorter, and took one. That was so like the recorded first write that the client waited for the second. 0.8 has the same code.
**Fix.** A record that is shorter than a recorded one at Go's limit ends the reply.
**Test.** `TestAShorterReplyOverTLSEndsWhereTheRecordedOneWasCut`.
**Cost.** None.
