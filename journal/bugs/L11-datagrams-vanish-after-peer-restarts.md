# L11: a refused datagram seems to be sent

State: fixed

**How it showed.** A client of a restarted collector never got the error that would have made it dial again.
**Cause.** A tagged datagram was reported as sent whatever the kernel said.
**Fix.** The service's own call is made, and its result is returned, as for G6. The tag of a refused datagram is withdrawn.
**Test.** `TestSocketsAnswerAsInStockGo/gone` in `test/conformance`
**Cost.** See [K7](K7-exit-drops-written-bytes.md), which has the costs of sending tags out of band.
