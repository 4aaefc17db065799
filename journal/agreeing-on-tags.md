# How two processes agree to use tags

## The problem

Bytes between recorded processes carry tags, and an outside peer must never see one. Both ends have to know before the first byte,
with no extra round trip. Three cases break the obvious answers: a server that speaks first, as gRPC's does; a proxy between two
recorded services; and an address that a recorded service held a moment ago and an unrecorded one holds now.

## The options

These were weighed by reasoning against those cases; only the chosen one was built.

| Option | Server first | Proxy | Reused address | Other cost |
|---|---|---|---|---|
| A directory, and a preamble from the client | Must wait to learn who called | Safe | **The preamble reaches a stranger** while the directory is stale | |
| A mark in the TCP handshake (an odd MSS) | Safe | Safe | Safe | MSS clamping erases it one way only, and the two ends then disagree and corrupt the stream |
| Start plain, and switch once the agents have matched the two ends | Safe | Safe | Safe | The first messages have no tags, and short connections never do |
| No tags; match streams offline by byte offset | Safe | Safe | Safe | No logical clock, and no way to know live which payloads to keep |
| **A companion port, found in a directory** | Safe: whoever reaches the companion is recorded | Safe: it dials the real port | Safe: the companion died with its owner, so the client is refused and falls back | A second port to allow through firewalls |

A stale entry costs a companion one round trip, and costs every other scheme a wrong byte. That decided it.

## Details that mattered

- On one machine an entry counts only while its owner holds a lock on it, so it is never stale, and needs no agent. A restarted
  listener takes the companion port that the old entry names, so other machines' copies stay true across restarts, when clients
  reconnect fastest.
- We guessed that the second which a new entry takes to reach other machines would cost a few stored payloads. With Larkspur on three network
  namespaces it cost most of the causality: every gRPC connection between them was made in that second, and so stayed untagged for good. Now a process
  that is starting holds its first `listen` at a new address for 1.5 s, if the fleet has more than one machine. Clients are refused meanwhile, and retry.
  A listener opened later in a process's life does not wait, since that would stall live traffic.
- A client gives up on a companion after 3 s, in case a firewall swallows it. On real machines that made every dial that was under way when a cut healed land on the
  service's own port, untagged for life: a third of the HTTP calls, 15 s after two cuts. Now the companion gets one more try, once the
  own port answers. The server sees one connection that is reset at once. Never giving up on a companion would be simpler, but a new firewall rule would then cut the service off.
- At first only a companion that had answered this process before got that try, so that a firewall would cost nothing more. That left out a first dial during a cut, and a dial whose server
  came back between the companion's refusal and the own port's answer. Since the companion opens first, an own port that answers is always reason to try again; so the memory is now the other way
  round, of addresses whose second try failed. The price is behind a firewall: a process's first dial to each address waits for the companion twice, and not once.
  `TestADialKeepsItsTagsThroughTrouble` has a caller for each case, in network namespaces. With no second try all four end up outside; with the first rule, three; now only the one behind the firewall.
- Over a Unix socket the directory is always exact, so the client just binds its end to a marked name, which `accept` shows.
- A datagram has no handshake to fall back on, so it is tagged only where the directory is exact: on the same machine. **UDP between
  machines is treated as outside.** It replays exactly, its payloads are kept, and `why` says `unknown` across it.
- A write is recorded before its bytes leave, yet the kernel may take only part of a frame. Reporting the short write would put later
  bytes under an earlier tag, and stamp a delivery before its send. So the write succeeds whole, up to 64 KB, and the rest waits in the
  driver as in a larger socket buffer; a `close` or an exit waits for it.

## What it does not handle

A service with an epoll loop of its own would never hear of staged bytes or of the companion, so it gets no tags. A listener with
`SO_REUSEPORT` gets none either, since its port may be shared with anything. A tagged connection handed to a child process shows that
child the tags. A listener that is copied and then meets a fork stops inviting tags, since the child may be the one to accept; so does one
that is sent to another process over a Unix socket.

A client that gets in before its host has heard of the listener is outside for that connection's life: one that was opened late in a process's life, or for the first time during a cut.
Looking again when the handshake ends would help only if the news had won that race, and was not built.
