# Which payloads to keep

Reprise stores the order of messages, and keeps a payload only when a replay could not make it again. That should be almost none, and yet payloads were 83 to 91 B a message: three times the log.

## Where they come from

One window of 60 Larkspur processes, with 60 s epochs, on a shared Intel machine:

| | Bytes a message, as read | Stored |
|---|---|---|
| From outside: the customers' requests | 111 | about 60 |
| Between processes on either side of their checkpoints | 61 | about 24 |

We had suspected weak compression of small chunks. It is not that:

| The second row, compressed to | zstd fastest | default | better | best |
|---|---|---|---|---|
| in pieces of 50 kB | 0.429 | 0.421 | 0.412 | 0.409 |
| in pieces of 200 kB | 0.414 | 0.409 | 0.402 | 0.399 |

So payloads now take the fastest level, since compressing logs was an eighth of an agent's CPU.

**Outside.** One message in twenty comes from a customer, and nothing else has a copy. A third of the gateways speak TLS, and what they read does not compress at all (1.000 at every level). That third is over half of
the row. Keeping the plain text and encrypting it again in replay should save about 25 B a message, but it would tie the port to one TLS library; it was not built. An operator gets the same by ending TLS in front of the recorded services.

**Between epochs.** Two processes are in different epochs from one's checkpoint to the other's, which is on average a third of the time over which checkpoints are spread. That was a twelfth of an epoch, so 2.8% of payloads were kept, twice what we had reckoned.
It is now a twentieth, 3 s, which took payloads from 84 to 74 B. Less would save a little more, but a host's checkpoints would crowd together, and the 2 ms matter more.

## Order only, or every payload

Both are built, and each service chooses: one that is started with `REPRISE_KEEP_PAYLOADS=1` keeps all that it reads. It then replays without waiting for any other.

`bench fleet -processes 60 -stock=false -checkpoint-every 30s -epochs 2`, with `-keep-payloads booking` and `-keep-payloads '*'`. Three runs each, in turn, on an 8-core AMD machine that ran nothing else. Every replay was exact.

| | Order only | Booking keeps all | All keep all |
|---|---|---|---|
| Payloads, B a message | 72, 78, 71 | 190, 191, 189 | 790, 797, 779 |
| Agents' CPU, µs a request | 772, 732, 536 | 888, 702, 671 | 1,729, 1,494, 1,531 |
| Replay's CPU, over the services' live | 0.67, 0.52, 0.61 | 0.59, 0.51, 0.62 | 0.31, 0.29, 0.29 |
| Replay, s | 7.2, 5.6, 5.4 | 6.3, 4.5, 5.0 | 3.8, 2.9, 2.9 |
| First `state` of a booking process, at an epoch's end, s | 8.8, 6.4, 7.1 | 7.4, 5.3, 5.7 | 4.3, 2.6, 3.3 |

Keeping everything halves a replay, for eleven times the payloads and more than twice the agents' CPU. For 216 million messages that would be 170 GB of payloads against 16 (an extrapolation).
**Order only stays the default.** The other was a setting until 0.6, when [the payload cache](payload-cache.md) replaced it. Commit ffde2f5b has both.

We expected `state` in a service that keeps all to be almost free, since it needs no other process. It is not: the first `state` replays its whole epoch, so as to remember every process's inputs, and does not yet take that short cut.
