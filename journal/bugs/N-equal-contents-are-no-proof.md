# N: strangers who send equal bytes were paired

State: fixed

**How it showed.** In invented logs, a recorded client called an outside server while an outside client sent a recorded server the same bytes, as health checks do. `peer` named the recorded client, and `why` said `before`. If the outside client then sent more, up to 5 s of the server's events were left out of the window. A datagram was likewise linked to an equal one from the same port of another address.
**Cause.** Contents that no other connection had were taken as proof. The logs are the same as when both addresses are translated.
**Fix.** Contents alone now only raise stamps. The peer stays `outside`, `why` says `unknown`, and no write is inferred beyond the cut. A datagram is linked only if its source is its writer's address, one that its writer's host is seen to have, or if its tag was meant for that reader. Nor are two ends matched, or stamps raised, if the accept was over 250 ms before the dial by a clock that both share, or by both their stamps and their wall clocks. So a stranger moves a stamp by no more than the clocks' error.
**Test.** `TestEqualContentsGiveOrderAndNoLink`, `TestAStrangersBytesAreNotPutAfterTheCut`, `TestADatagramFromEveryAddressIsLinkedByItsHosts` and `TestAStrangersEqualBytesMoveNoStamps` in `internal/query/inspect`
**Cost.** `why` says `unknown` across a connection whose addresses are both translated, as it did in 0.2. A translated connection with no tags is left unpaired, and marked, if its client's stamps and wall clock are both over 250 ms ahead (reasoned).
**Checked.** Four services on 36 transports, under kills, stops and cut links, kept their links and their order. On Larkspur, 120 answers of `why` had the same counts as with 0.3.
