# What 0.8 fixed

[The release notes](../../docs/release-notes.md) have the summary, and the upgrade steps.

- No seal rests on matching the ports and times of connections, which could hide a backend that had not enrolled. A request with a large head, or a client behind SNAT, is no longer called `outside`.
- **A verdict rests on no premise about stores or proxies.** What the recording cannot show is a guess, unless the file of `--scratch` gives [a backup or a declaration](../../docs/scratch.md). An inconclusive verdict says what the rerun showed (`observed`) and what would settle it, and `explain` lists such delays as `leads`.
- `cured` and `absent` must hold if the database has a timeout that its backup lacks, or a listed proxy limits the rate. `settings` and `no_rate_limit` [declare otherwise](../../docs/scratch.md#limits-that-nothing-shows).
- A listed service that leaves no recording, such as a stock build, is missing by name. `hosts remove` refuses a host whose agent has only just come back, and waits longer on a starved machine. It and `hosts add` print only that host, unless given `--json`.
- A story's verdict checks the writes of a store's other clients, however many there are, and runs on a worker, with backups of any size that its memory holds. A change in the epoch of a host's loss can be rerun.
- `trace` marks each span that is not proved to be the request's. `history` finds a text in a body that stalled across checkpoints. Searches name a refused request's opaque bytes, and the end of a text that began before them. `diff` no longer lists calls between recorded processes as messages to the outside.
- An answer from Redis is no longer given to the wrong command where a pipeline was under way at a window's first checkpoint; it is `UNKNOWN`. That needs the service to be built again. `history` asks a host that was removed from the roster, or names it.
- Segmented UDP writes, as QUIC makes, are linked, stopped by faults, and cut into datagrams in a rerun. A datagram's destination is logged, so a peer that only receives is listed, and may need `peers add`.
- A recorder reads each item back from the archive before it deletes its own copy, and repairs it if need be. Recorders so read the archive once each.
- A cause that passed through a process while it was not recorded is ordered by the clocks, like any from outside. Its effect could be stored first, with no mark.
- A pull that finds a chunk with no copy left reports it, and `windows` then lists that time as lost.
- Pins outlast the restoring of every recorder from a backup, since hosts keep a list of them. `pin list` checks a pin's data even if its time was never sealed.
- A host's spool stays whole if the recorders have deleted its binaries. Agents need room, beyond `spool_size`, for about one compressed checkpoint of each process, and twice that at most.
- A machine that is rolled back or cloned as it runs no longer withdraws the seals from before the copy ran. Hosts no longer discard their spools when their recorders are paused with their wall clocks, however late they are heard again.
- A peer is listed even if the service never asks for its address, so a raw socket's may need `peers add`. A window has under `unwatched` the times for which one of its hosts was not on the roster. An alert pins the right minutes while the fleet's time is far from the wall clock's.
- A cut awaits a host whose first process starts just after it, and a partial window repeats no event of the one before. A connection that a service accepted before its agent was ready gets tags.
- What a recorder stores each second no longer grows with the roster. One whose roster has about 30 hosts or more cannot go back to 0.7 on the same folder.
- A download from the archive that breaks off is repeated. An object in a cold tier fails a pull at once, and is named.
- **Cuts.** What `windows` calls sealed, `pull` fetches, after a lost host, a late checkpoint and with `--process` too. A watermark closes every sealed cut, however long a host was cut off. `check` gives no clock bound for a time without exchanges, and names a write that may have been read before the start. Clusters that disagree about the time withdraw no seal.
- **Orders.** Restored recorders revive no fault or mode, and an order from before the fleet's time was set back outranks no new one. A process obeys its mode though its agent is down. `nth` never fires twice, and a fault reaches datagrams that were queued before it.
- **Services.** `GOMAXPROCS(0)` answers as in stock Go, so a pool that is sized by it has all its workers. A raw call that waits, a shared stdout pipe, a loop in assembly with no timers, a pointer into a freed arena, and most seccomp filters of the service's own no longer hang or kill it. `memory.high` counts as a limit.
- A service that installs its own seccomp filter while other threads are busy is no longer killed by a call of the shim.
- An agent sets aside a spool whose times are distrusted, and no longer discards it. A reader of a lost host's process is asked to upload in every case.
- gRPC's retry policy treats a fault on a reply as it does a real failure, and `trace` shows the error. A line that waited for its reader has `waited_from`. Under offload, `state` marks what a data race may have changed, and a rerun keeps the live pace on a crowded host.
