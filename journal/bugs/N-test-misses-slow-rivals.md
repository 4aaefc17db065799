# N: `test` passes a slower build whose rivals meet behind a queue

State: open

**Who found it.** An independent test of kept incidents, in two systems.
**What happens.** An order is followed 200 ms later by its cancellation, and a poller ships it in between. A build that has the same race, and takes 400 ms longer over its first request, exits 0. So does one that sleeps for a random time before it queues its work in a Redis stream.
**Cause.** `Incident.lagOf` plays a request later only if a request that overlapped it has slowed down. These were each answered before the next arrived, so nothing restores the distance between the rivals.
**A fix.** Realign every pair of the story's requests, or go by their whole traces. Neither was tried.
**Test.** `TestKnownIssueASlowerBuildHasItsRaceBehindAQueue`.
