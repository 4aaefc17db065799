# Peers are proved or declared

## The problem

Time may be sealed only if no machine that should be recorded was left out. Such a machine shows as a private address with untagged traffic. So does a Service's address, since tags do not cross a translator.

0.6 told the two apart by pairing: an address was recorded if some recorded server had accepted a connection with the client's port. 0.7 added times, first bytes, replaced ports, a bipartite matching of kept connections, ended pods and sampled datagrams: 682 lines in `seal`.
Each rule had a counterexample, and nine known issues were left. Four sealed time without a stranger ([O15](bugs/O15-peers-that-pairing-misses.md), [QH3](bugs/QH3-unconnected-sockets-of-pods.md), [QM10](bugs/QM10-kept-connection-hides-a-backend.md), [QP4](bugs/QP4-own-connection-hides-a-backend.md)), and the rest refused sound time.
A stress test then found a tenth with only recorded clients and one Service: a backend that had not enrolled answered 195 calls in a sealed window.

No rule could have worked. A replaced port and a stranger's connection leave the same summaries.

## The invariant

Untagged traffic with a private address is sealed only if that address

- was an enrolled host's, during the traffic or when its TCP connection was made; or
- has been declared, by an operator or by the platform; or
- was translated by the client's own kernel, which says that every connection went to such an address.

`seal/peers.go` reads no port, no digest and no other host's connections.

## Options

| Option | Why not, or why |
|---|---|
| More rules | See above. |
| Equal hashes of the bytes | Strangers send equal bytes, as replicas of one feed do. |
| TCP's initial sequence numbers | They cross NAT, but a client can learn its own only through the socket's error queue, which the service would see. They say nothing of UDP, or of a server that is down. |
| Declarations alone | Sound, and all that an unprivileged agent has. But a declared range hides a backend that has not enrolled, and a fleet behind DNAT that sealed under 0.7 would stop. |
| Look each connection up in the tracker's table | The table has only the latest use of a port. With 300 ports and short calls, that is the old mistake again. |
| Follow the tracker's events, and fall back on declarations | Chosen. It proves where each connection went, for UDP too, and whether or not the server ever reads. It names the stranger's own address. |

What each part gains by itself:

- **Deleting the matching** ends the four false seals and the stress test's. Alone, it refuses every undeclared Service.
- **The tracker** seals those again, with no configuration, where the agent has `CAP_NET_ADMIN`. It also ends the refusals for UDP subscriptions, replaced UDP ports and paused servers, which the matching never could.
- **Routes** cover the rest: agents with no privileges, translators on other machines, and connections that came and went while an agent was down. The Kubernetes controller declares each Service that has a labelled pod; its inventory then answers for the backends.
- **A namespace's addresses,** read from `/proc`, account for a pod whose only sockets are bound to all addresses.
- **The time at which a connection was made** accounts for an ended pod's last bytes, and for writes to a host that has since been removed. If that host still answers, it is unknown.

A summary loses two sections, and gains one with each translated address's backends. The cost of following the events was not measured. The table is bounded at 524,288 entries, and beyond that it proves nothing.

The event socket is read directly. The library's listener runs in a goroutine, so a flush could ask about a connection whose event was still queued, and that second would be unknown for ever.

## What the proof assumes

The tracker shows one hop. If that leads to an enrolled host which translates the address again, it counts as that host's, just as if it had been dialled.
A socket that is bound to all addresses takes the entries of every pod that has its port, so its own must pass the machine's tracker too.

## Old data

A stored seal stands, whatever its peers. Time that 0.7 recorded behind a translator, and that has no stored seal, is partial until the address is declared. Keeping the matching for old summaries would have kept its false seals too.

## What a peer is called

The plan was to call only declared peers `outside`. That fails on one machine, where PostgreSQL and a test's client on loopback must be outside with no configuration, and a rerun needs to know its stores.
So ports and first bytes stay, in `seal/doubts.go` and in `pairing`, but they can only turn `outside` into `unknown`. Where a doubt can be stated without them, it is:

- all unlinked traffic with a route;
- a client at a host's own address, if that host's recorded processes dialled a translated address and sent no header;
- any request without a header, while some recorded process withheld its tag from one.

A wrong guess: on a loaded machine, some runs called the first few requests of a long run-up through DNAT `outside`. The guess was that pairing had missed requests which were written before their client's checkpoint.
That can happen, so whole windows now take the summaries' doubts about raw clients on enrolled hosts. But the fault came back. In a window that was kept, the table had the client's ports of only the last 14 s before the start.
The server had put off its checkpoints, so its segment was judged by its origin, whose summaries the table never saw. The table now says since when it knows, and an earlier private peer with no name is `unknown`.
The cause was worked out from that window. Two attempts to stage it on real processes failed, so only unit tests show the fix.

Another: the first version doubted every client of such a host. On Kubernetes that would have made each request from an ingress pod `unknown`, and traces treat that as a recorded caller that they lack.
So a summary says whether a connection looks like HTTP, and a raw connection to a database casts no doubt on one that does.

A third: Larkspur on Kubernetes sometimes called a declared Service's reply, or a customer's request, `unknown` in a run-up. Pods have ports of their own, so among some hundred connections on a node two often share one, and a shared port was a doubt.
By the code, nothing else could have doubted the reply; no such window was kept. A shared port now casts no doubt on a declared endpoint. Nor does it on a request with no header, if the connection that shares it gave each of its requests one, which a summary now says.

## Tests

`TestPeersAreProvedOrDeclaredOnRandomNetworks` (`internal/seal`) makes 300 networks with masquerades, four ports, unrecorded clients and a stranger. No undeclared stranger is sealed, all proved or declared time is, and no recorded process is outside. Without its backends, on 0.7, it finds a false seal at the first seed.
`TestAnAnswerHoldsTheTrueBackendOrIsNone` (`internal/host/nat`) reuses ports and breaks the watch. `TestAServiceIsSealedUntilItLeadsToAMachineThatHasNotEnrolled` (`test/fleet`) uses the real tracker.

The tests of the matching were deleted with it. IPVS and eBPF translators were not tried; if the tracker does not show their connections, they need a route.
