# L10: a graceful restart resets queued connections and corrupts datagrams

State: fixed

**How it showed.** Connections that were queued for the child were reset, and it read datagrams with a tag and the secret in front.
**Cause.** Connections waited at a second listener, which was closed at the fork, and tags were inside datagrams.
**Fix.** Tags now travel on a UDP socket of their own ([agreeing-on-tags](../agreeing-on-tags.md)). There is no second listener.
**Test.** `TestSocketsAnswerAsInStockGo/childlistener`, `TestSocketsAnswerAsInStockGo/childdatagram` in `test/conformance`
**Cost.** See [K7](K7-exit-drops-written-bytes.md), which has the costs of sending tags out of band.
