# L9: a service with its own epoll misses requests

State: fixed

**How it showed.** Its recorded clients hung.
**Cause.** The driver took the bytes from the kernel, so the service's epoll had nothing to report.
**Fix.** Tags now travel on a UDP socket of their own ([agreeing-on-tags](../agreeing-on-tags.md)). Nothing is read ahead, and calls on a socket that the service polls are never shortened. Such a service now has tags too.
**Test.** `TestSocketsAnswerAsInStockGo/ownepoll` in `test/conformance`
**Cost.** See [K7](K7-exit-drops-written-bytes.md), which has the costs of sending tags out of band.
