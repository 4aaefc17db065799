# Y1: a stranger can forge a tag

State: fixed

**How it showed.** A server that spoke first sent the fleet's secret to whoever connected to its companion port. A forged tag made a sealed window diverge.
**Cause.** The secret itself was the proof of a tag.
**Fix.** Tags now travel on a UDP socket of their own ([agreeing-on-tags](../agreeing-on-tags.md)). Each message has a MAC that covers the connection's addresses and number, and the secret is never sent, nor stored in a listener's entry. One replay is still possible for someone who captures tags and has the client's own address and port: see the end of that journal entry. A secret that 0.1 has already leaked needs a new `fleet.key`.
**Test.** `TestAStrangerCannotReplayTagsOntoItsConnection` and `TestSocketsAnswerAsInStockGo/listeners` in `test/conformance`; `TestAMessageIsValidOnlyAsItWasMade` in `internal/shim/tag`
**Cost.** See [K7](K7-exit-drops-written-bytes.md), which has the costs of sending tags out of band.
