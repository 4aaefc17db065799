# N: a rerun serves a pooled, untagged client's requests twice, or never

State: fixed

**How it showed.** Recorded clients kept pools of connections to listeners with `SO_REUSEPORT`. After a delay of 1 µs, 16 to 18 of 2,932 lines were printed twice and 8 to 10 never, in three reruns of three. Only the lack of tags was listed.
Unit tests showed three more ways: a client that binds one port again within 250 ms, a life that the rerun leaves out, and a port that is shared with an outside server.
**Cause.** [The earlier fix](N-rerun-serves-untagged-requests-twice.md) made new connections real, while older ones still carried their recorded requests. A pool may put a request on either. Two dials from one port were paired with one accepted connection.
**Fix.** While a client has an untagged connection that is used again and cannot be withdrawn, its new connections to that address are answered from the recording too. So is one that an outside server answered. Dials and accepted connections are paired one to one, a life that is left out dials nothing, and an address with no host counts as the one that it reaches.
**Test.** `TestAClientWithAnUntaggedPoolMakesNoSecondWayToTheServer` and the three after it, in `internal/rerun/simkernel`. The three reruns now print each line once.
**Cost.** A change does not travel along such a pool, which is listed as assumed, and a request that the recording lacks is unanswered. Reasoned.
**Checked.** Four services on 57 transports, with kills and with injected faults, were rerun ten times with delays of 1 µs and 200 ms. No request was served twice.
