# K8: a connection that is given to a child is corrupted

State: fixed

**How it showed.** The child read tags as data, or missed bytes that the parent's driver had read ahead.
**Cause.** Tags were inside the stream.
**Fix.** Tags now travel on a UDP socket of their own ([agreeing-on-tags](../agreeing-on-tags.md)). When a copied socket meets a fork, both ends stop tagging it, since its offsets are no longer known.
**Test.** `TestSocketsAnswerAsInStockGo/childstream` in `test/conformance`
**Cost.** See [K7](K7-exit-drops-written-bytes.md), which has the costs of sending tags out of band.
