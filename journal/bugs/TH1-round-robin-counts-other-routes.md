# TH1: a request kept its replica though it had lost its turn

State: fixed

**Found by** a test of verdicts against the same delay made live.
**How it showed.** HAProxy dealt requests to two clerks in turn. An order was delayed past a request for another path, so live the other clerk got it and booked it twice. The rerun confirmed `absent`.
**Cause.** Only passing a request of the same route counted as a change of order. Nor did it count that another request had passed the story's (TH5), or that the story's had passed an outside client's.
**Fix.** A request's place is among all that the proxy gave to its service, over either version of HTTP, and all that the service got from the outside, but for checks of its health (TK5). It has also lost that if another has passed it, or is gone. At first that was asked only of the story's requests, which missed a rival that lacks the story's text (TK3). Counting by service then missed a canary, which gets the same route under another name (TK6), so every service that got the route counts. Controls then try the other replicas.
**Test.** `TestARequestKeepsItsReplicaOnlyWhileItKeepsItsTurn`, `TestARequestLosesItsTurnToOneThatACanaryGot`.
**Cost.** Up to four more runs for such a verdict, which is `inconclusive` if the replica decides it.
