# The clock

## The problem

Three things have to be known of a fleet's events. An **order** that never puts an effect before its cause. **Cuts**: instants at
which a window can end with no delivery lacking its send. And, for any two events, whether one **happened before** the other.

Wall clocks give none of them. In a minute of Larkspur at 120 processes, with hosts up to 200 ms apart, they put 169,485 of 617,357
deliveries before their sends (`reprise check` counts them). Whatever replaces them rides on every message, at 2,400 processes and
180,000 messages a second.

## The options

"Model" is a simulation made before the design: three clusters of 800 processes, each with 16 peers. "Spike" is a measurement from
that time. The rest is arithmetic, or is cited.

| Clock | Bytes a message at 2,400 processes | Order | Cuts | Concurrency |
|---|---|---|---|---|
| Lamport | 8 | yes | at no time that a person could name | no |
| Hybrid logical (Kulkarni et al., 2014) | 8 | yes | yes, near wall time | no |
| Vector | 7,200, and 25-32 µs to merge (spike) | yes | yes | yes, live |
| Vector, changed entries only (Singhal and Kshemkalyani) | about 12,000: 2,066 entries change (model) | yes | yes | yes, live |
| Hybrid vector, fresh entries only | 2,000-7,000: 1,729 are under 200 ms old (model) | yes | yes | within the skew |
| Bloom | 240-960 | yes | no | "before" may be false |
| **Hybrid logical, and the number of the sender's event** (Fowler and Zwaenepoel, 1990) | **5.3 a write at 12 processes and 5.2 at 120 (measured)** | yes | yes | **yes, offline** |

Every scheme that saves on a vector assumes that knowledge is sparse, and it is not: in the model, one event's future covers half the
fleet in 180 ms and 99% of it in 280 ms. Nor can anything smaller than a vector decide concurrency as it happens (Charron-Bost, 1991).
But nobody needs that as it happens. A read that names its write is an edge of the causal graph, and the logs hold every edge. So the
tag has no part that depends on the size of the fleet.

The hybrid clock follows the *fleet's time*, which agents keep close, and not the host's wall clock: or else one wild clock would drag
every other forward.

## Happened-before, afterwards

The first `why` took the reads between the two events in the stored order, and noted for each process the first event that A had reached. It
stopped when it reached B's process. That is one map entry a process, and the entries are the chain of evidence. It now goes backwards, by an index
([queries.md](queries.md)), and this sweep is its slow twin.

| Way to answer | Cost for 216 million messages |
|---|---|
| Store a vector with each message | 2.1 TB |
| Store every process's vector once a second | 28 GB, built before the first question |
| **Sweep from A to B** | nothing stored; 44 ns a message at worst (`BenchmarkSweep`), so 8 ms for each second between them |

The guess was that pairs far apart would be the slow ones. They are not, for the same reason that vectors are dense: the sweep arrives
within a few hundred milliseconds, however far off B is. On a window of 120 processes and 10.8 million events, the whole command took
a median of 0.14 s for 40 neighbouring pairs, 0.13 s for 40 up to a second apart and 0.14 s for 40 from anywhere, and never more than
0.19 s. The machine was shared and busy. The slow case was a B far away in a process that hears nobody, for which
all the logs between were decoded.

The proof runs over writes and reads, but those make poor evidence: a write may be a ping, or ten RPCs. So a second sweep looks for a
chain of whole messages, and that is shown if there is one.

## When the answer is unknown

A writes a row, B reads it, and no tag passes. We take the outside to be a single peer that remembers everything: if anything in A's
future writes to it, and anything in B's past reads from it later, the answer is `unknown`. Three details came from asking how
`concurrent` could still be false.

- With no tag between them, B can be stamped *before* its cause. So both directions are tried, and "later" allows 250 ms.
- The way out may be stamped just beyond the window's end. So the end of a window counts as a way out.
- A run-up holds only what a replay needs. An event that the window lacks counts as outside.

The price is that a fleet which serves outside clients seldom gets `concurrent`: of those 40 neighbouring pairs, 12 were `before` and 28
`unknown`. That is the truth, since a client could have told one gateway what another had just said. Telling outside peers apart would
sharpen it, but only by assuming that they never talk to each other.

Standard output is not counted as a way out, though a program could read it and act on it; nor is the bare opening or closing of a
connection. Counting the first would make nearly every pair of printed lines `unknown`.

## How it is checked

| Against | Pairs | Of which concurrent |
|---|---|---|
| A full vector clock, on random runs with skewed clocks and tied stamps | 100,000 | 51,193 |
| The same with an outside peer, whose true causes the twin alone can see | 100,000, with 584 hidden causes and none denied | 48,615 |
| A full vector clock, through real windows of invented records | 2,000 | at least 200 |
| Vector clocks that six recorded services keep and print themselves, across two clusters | 392 in one run | 134 |
