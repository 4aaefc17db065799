# K1: behind a firewall, each connection waits 3 s

State: fixed

**How it showed.** Clients with a shorter dial timeout never connected.
**Cause.** They dialled the companion port first.
**Fix.** A connection goes to the port that was asked for. A firewall that drops the UDP port costs only tags.
**Test.** `TestSocketsAnswerAsInStockGo/listeners` in `test/conformance`; `TestADialKeepsItsTagsThroughTrouble` in `test/fleet`
**Cost.** See [K7](K7-exit-drops-written-bytes.md), which has the costs of sending tags out of band.
**Checked.** `TestADialKeepsItsTagsThroughTrouble` has the same callers and checks as before; its firewall now drops UDP, since tags travel that way.
