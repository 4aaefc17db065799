# G3: a listener's options do not apply to recorded clients

State: fixed

**How it showed.** Binding to an interface, `TCP_USER_TIMEOUT` and other options were ignored.
**Cause.** Those clients were accepted by a second listener.
**Fix.** There is no second listener.
**Test.** `TestSocketsAnswerAsInStockGo/options` in `test/conformance`
**Cost.** See [K7](K7-exit-drops-written-bytes.md), which has the costs of sending tags out of band.
