# SD25: a retry through a translated address always met the same replica

State: fixed

**Found by.** A test that held verdicts against the same change made live.
**How it showed.** One kept connection showed a Service reaching one replica. Live, the retry's new connection reached the other, which booked again. The verdict was `absent`, confirmed.
**Cause.** A new connection was doubted only if recorded ones had reached several servers. A proxy had the like fault: after eight requests of a route, no other replica counted, and its one control moved the first attempt along with the retry.
**Fix.** Each new connection to such an address, and each extra request through a proxy, is a [choice](../choices-of-a-proxy.md) among all the processes of the service.
**Test.** `TestANewConnectionToATranslatedAddressMayReachAnyReplica`, `TestARetryMayGoToAnyReplicaHoweverManyRequestsOneHasHad`
**Cost.** Up to 12 more controls. With more combinations the verdict is inconclusive.
