# A scratch copy of memcached

## The problem

An outside application overbooked a hotel because two replicas both missed one key in memcached, and then both set it. That replayed exactly, and every rerun was inconclusive: nothing could answer the delayed `get`. The same race against Redis was cured.

The engine's interface did not change, but for one field. Three things differ from Redis.

## No backup

Each key starts as it was first read, as in Redis with no snapshot. A first answer counts only if no write that was sent meanwhile can have overtaken it. A first `incr` shows the number and not the flags, so that key's value is unknown: its recorded answers hold while its writes keep their order.

## The clock

| Option | Against |
|---|---|
| Give the server the rerun's clock, as Redis has it | memcached reads `CLOCK_MONOTONIC` from a timer, once a real second. Each step of simulated time would wait for that. |
| Also fake that timer | The real server's ticks have a phase that no answer shows, so the copy would still be wrong by up to a second, and would not know when |
| **Store with no time to live, and delete at the deadline** | The engine keeps one map |

Within 1.1 s of a deadline an answer is a guess, unless the recording has it. My first version trusted any request that was sent on time and got its recorded answer. That is wrong if the `set` has moved: the read is punctual, and the deadline is not. So an answer carries its `Margin`, and the recording vouches only for the margin that the rehearsal had.

## Versions

The usual Go client sends `gets` for every read, so each hit shows an id from the real server's counter.

| Option | Against |
|---|---|
| Compare answers without their ids | A service that follows its log then holds a real id, and its `cas` fails on the copy |
| Start the copy's counter at the real one | Every unrecorded or unscoped write moves the real counter |
| **Translate** | Two maps |

A read after the recorded writes learns the recorded id of the copy's version. Any other version gets an id that no real server reaches. That also makes ids evidence: two reads of one value with different ids show a write that nobody recorded, and the rehearsal then fails for that key.

## What was seen

`TestACopyOfMemcachedDecidesARace` uses gomemcache. A miss followed by a set, and a swap that is not retried, were each recorded going wrong and going right. All four reruns gave the turned outcome, confirmed, in 1.8 to 2.4 s on a crowded machine. Amid other traffic, eight delays were also applied live (`TestScratchRerunsAgreeWithLiveDelays`), and all eight verdicts agreed. Eighteen scripted cases pin each guess.

Eviction cannot be seen before it happens, so it is part of the declaration. The meta and binary protocols are not decoded, and get no copy.
