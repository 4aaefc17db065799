# L1: recorded clients hang after `listener.File()`

State: fixed

**How it showed.** The server never accepted them.
**Cause.** They waited at the companion listener, whose readiness was reported on the copied descriptor.
**Fix.** Tags now travel on a UDP socket of their own ([agreeing-on-tags](../agreeing-on-tags.md)). There is no second listener.
**Test.** `TestSocketsAnswerAsInStockGo/listenerfile` in `test/conformance`
**Cost.** See [K7](K7-exit-drops-written-bytes.md), which has the costs of sending tags out of band.
