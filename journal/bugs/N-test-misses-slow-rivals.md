# N: `test` passes a slower build whose rivals meet behind a queue

State: fixed

**Who found it.** An independent test of kept incidents, in two systems.
**What happened.** An order is followed 200 ms later by its cancellation, and a poller ships it in between. A build that has the same race, and takes 400 ms longer over its first request, exited 0. So did one that sleeps for a random time before it queues its work in a Redis stream.
**Cause.** A request was played later only if one that overlapped it had been answered later. These were each answered before the next arrived.

| Option | Outcome |
|---|---|
| Realign every pair, by their replies | On paper. Work behind a queue moves no reply. And a rival that has missed the other takes another path: one that sleeps 3 s and is refused seems 2 s slower than one that pays for 1 s. |
| Compare the traces of the rivals' run | On paper. It has the same flaw, and a fix's wait for its lock looks like a slower step. |
| Try every offset between the rivals' steps | On paper. It takes the square of their number in runs. |
| **Time each request by itself** | Chosen. With 12 s between requests, both builds take the same path, nothing waits for a rival, and time alone says whose a step is. |

**Fix.** The file has the recorded builds' pace: the times of each request's messages, lines and sleeps. Each lag against that gets a run in which that request comes as much earlier; or all come as much later, if a timer's work may have the lag. A quicker step counts too.
- If the later rival is the slower, it would have to come before the other's reply. A client may never do that, so a symptom in such a run is `inconclusive`. It is tried only for two changes, since a read that is moved before its write would show a stale read on any build.
- A sleep that differs between three seeds cannot be made up for. Such builds are tried with 24 seeds, and pass only if the recorded ones showed the symptom with a quarter of those.
- The offsets of a close race now move requests that did not overlap, too.

The first version moved the timers, and passed a poller that sleeps after each tick: the end of that sleep was taken for the tick. Now only requests move.

**Cost.** Three more runs in `keep` and in a `test` that passes, and one to eight for each lag. Over 64 of those is `inconclusive`.
**What `cured` still means.** That none of these runs had the symptom. A build may have a race that needs a timing which none of them has.
**Tests.** `TestAKeptIncidentFindsItsRaceInASlowerBuild` and `TestAKeptIncidentFindsItsRaceWithASlowerPoller`. The expected failure demanded exit 1 of the build whose later rival is slower. That one now exits 6, and one that is slower behind the queue exits 1.
