# The layout of a window

**Aim:** a window of 2,400 processes and 20 epochs opens in well under a second, can be had a few epochs at a time, and is pulled at 80% of what
the link or the disk allows, by a command that can be interrupted.
**Result:** it opens in 30 ms. A pull reaches 84% of a 1 Gbit/s link, and only 13% of a disk that takes 2.4 GB/s. [The whole fleet's window](full-scale-0.1.md#the-wait) came at 74 to 86% of its link.

## The problem

A window was one JSON manifest and a file for each chunk. The manifest named a chunk for each second of each process. That is 2.9 million
hashes, or about 340 MB by extrapolation, which every command would have parsed before it did anything. A pull made one call for each chunk, started afresh
after any failure, and had no way to leave an epoch out. The machines that replay a full window have a smaller disk than it needs.

## What names what

| Option | Against |
|---|---|
| The same manifest, in binary | Still 92 MB of hashes to read and verify, to look at one event. |
| A folder and a manifest for each epoch | A question about one process opens 2,400 processes' lists. `why` crosses epochs freely. A host's chunk, and a checkpoint's lower layers, belong to two epochs. |
| SQLite or Pebble | Their bytes are not a function of their contents, so no one hash can cover them; and a damaged one is not ours to diagnose. |
| **A tree of chunks: manifest, list of segments, a table for each segment** | One more read, of about 5 kB, for each segment that is touched. |

Only the last was built. Opening reads what grows with processes and epochs, and nothing that grows with events. On invented summaries of the full size
(2,400 processes, 1,200 s, twelve peers each), on a shared and busy 32-core Intel machine:

| | |
|---|---|
| `manifest.json` | 1.5 MB |
| the index, for 200,000 chunks | 8.9 MB |
| 48,000 tables, which are not read | 240 MB |
| opening, six times | 26 to 40 ms |
| planning: on one core, then a goroutine for each process | 3.9 s, 1.2 s |
| writing the tables and the index | 1.2 and 1.5 s |

The tables carry more than hashes. A summary already says, for each second of each process, when it ended and whose writes it read. We added four
counts: deliveries, faults, and the events that may tell or hear the outside. So a window has an index for `why` and for the page's overview that cost no
decoding, lies under the window's hash, and cannot go stale. `check` holds it to the logs. We had planned a cache that `check` would leave behind; with that, the first
`why` on a fresh window would have waited for 3.7 billion events.

## Parts

A part has every process and every segment's bounds, and tables only for its own. So all the parts agree on how the epochs are divided, and on the
outline that their verdicts are merged by. The cut is the catch: summaries do not say which event is the last before it, so each part first fetches
the one chunk of each host that the cut falls in. A part is refused by everything that would treat it as the whole.

## Packs

Chunks lie end to end in files of 64 MB, eight of which grow at once. An index, sorted by hash, is searched as it is stored. Every byte of every file is
covered by some hash, so a chunk that turns out not to be needed means copying the rest of its pack; that is why they are not larger.

As each batch arrives, a line for each chunk says what the store called it and where it went. After a crash those chunks are hashed again, and each pack is
cut after its last sound one. Nothing is synced, since nothing is believed unhashed. The list stays in the finished window, and so a wider pull
into the same folder links the old packs and fetches the rest. That came free, and `history` is built on it.

## Fetching

A recorder now answers for 64 chunks or 2 MB at once. Whatever it lacks or spoils is asked for singly, by the old path, which knows how to tell absent from
unknown and when to try the archive. Each cluster has its own queue. It begins with 4 calls at once and goes up to 48 while they take under 2 s, and down when they
take over 4: a fixed number large enough for 180 ms would time out on a hotel's link.

| `bench wait` | Window | Time | Of the link or disk |
|---|---|---|---|
| 2,400 processes, 32 quiet cores, through 1 Gbit/s | 2.5 GB | 23.7, 23.7 s | 84% |
| the same, with no limit | | 6.9, 6.7 s | 13% of 2.4 GB/s |
| the same fleet before, with no limit; stopped at 177,059 of 187,844 chunks | 9.4 GB | over 54 s | |
| 120 processes, 8 quiet cores, through 100 Mbit/s | 164 MB | 16.9, 17.2, 17.9 s | 78, 76, 74% |
| the same before, a chunk to a call | 404 MB | 43.6, 42.2, 43.8 s | 74, 77, 75% |

All have the stand-in's long links. The window shrank for other reasons ([log-format.md](log-format.md)).

**The miss.** About 2.5 s of any pull is round trips: handshakes, manifests, summaries, the seal, the cut, and the first calls. That is what keeps a small
window under 80%. Beyond it, the 2.5 GB took 41 s of the client's CPU. The profile, of a 128 MB pull on a busy machine, is flat: a quarter decrypting (a third of that the key exchange that each chunk
has), a sixth receiving, a tenth TLS handshakes, an eighth the collector, a sixteenth hashing. The nine recorders, their relays and the fleet were on the same cores.
Against a disk like that, pull will not reach 80% without a cheaper envelope for chunks. We did not try one.

## Wrong guesses

- We expected the number of files to be the cost, at a million. Layered checkpoints, which came at the same time, leave about a fifth as many by our count, so packs matter less for speed than
  we thought. We did not time them against single files.
- We thought that hard links were safe because packs never change. But mending cut them short, and a widening pull that was interrupted twice so
  cut the *old* window's. The outside checker found it. Mending now copies.
- We expected batching to show at 120 processes. It does not: 256 single calls already filled that link.
