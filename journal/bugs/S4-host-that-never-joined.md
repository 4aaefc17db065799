# S4: a new host, or a host with no agent, is silently left out

State: fixed

**Fix in 0.6.** Every peer is recorded, outside or unknown, and an unknown peer keeps the time of its traffic from being sealed ([membership.md](../membership.md)). The host needs no key and no path to Reprise: its address is enough.
A process that has not enrolled, and is silent, at a public address or behind a named one, cannot be known. A seal claims only the processes that it names.
**Test.** `TestAHostThatNeverJoinedKeepsItsTrafficFromBeingSealed` in `internal/seal`, and `TestAnUnknownPeerKeepsTimeUnsealedUntilItIsNamed` in `test/fleet`.

## Up to 0.5

**How it showed.** Windows were sealed for 58 s without the services of a host that could reach its peers and not its recorders, and stayed sealed after it had joined.
**Cause.** The roster held only hosts that had joined. To its peers, an unrecorded service is the same as any outside client.
**Fix.** Six things show such a host:

- `reprise hosts add` declares it before it boots, and time is then partial until its agent joins. `up` needs no declaration: it starts no service before that host's agent is ready.
- An agent that runs services and cannot join sends a signed start notice to the nearby machines that it has traffic with, at the first companion port, and to the other agents of its own machine. Any agent there passes it on to the recorders. The host is then `expected`, and time is partial from 0.5 s before.
- A service whose host folder has no agent claims each local address that it dials or serves, and sends each claim to the agents of its network namespace, since it may end before they look. An agent in the same network namespace whose process is at the other end makes a hole that names the service's pid, until that ends.
- Such a service also claims its latest connections, by locks that every network namespace of the machine can see: TCP by both ends, and by the client's end and the tenth of a second in case the server's address is translated; UDP by its own end and the reader's port. An agent whose process has traffic on one makes the same hole. Nothing is sent to any peer.
- A host that joins late says since when its services have run (`Member.Early`); that time becomes partial, and its stored seals are void. The agent notes that time on its disk, by the wall clock, so it outlasts a restart of the machine.
- Every window and `status` list the hosts that are covered and the outside peers that were seen.

**Tried.** Most of what is left cannot be fixed without a key on that machine, or a path to it.
*No agent, on another machine.* In one run such a service calls a recorded one. In the other a stranger runs the same binary there, or sends the same packets. The service has no key, so every node receives the same in both. Refusing both would spare the ordinary path, but would let anyone who can reach a service stop sealing, so it is not done. Its address is among the window's `outside_peers`, and `hosts add` can declare its range.
The other way to tell would be a mark in its traffic, such as a packet to a companion port. A stranger can send that too, and an outside peer would get bytes that the service never wrote. A key in the binary is no better, since the build has none, and whoever has the binary would have it.
*No agent, in another network namespace, with its own address translated.* If a proxy or masquerading replaces the client's address and port, neither end knows a fact that the other does. The agent sees the same whether the service or a stranger is behind that address. To refuse both is to stop sealing while any such service runs on the machine, which would let one that belongs to another fleet stop this one's.
*No traffic.* A machine that reaches neither a recorder nor an agent looks like no machine. That includes one whose peers are all at public addresses of other networks, or behind a firewall that blocks the companion ports.
Narrower gaps could still be closed, by hooks in package `syscall` and a queue that outlasts the service. From another namespace, a service is missed if it ends within 0.1 s or while the agent is down; if it uses a Unix socket; if its server's address is translated, and each of its connections waits over 0.1 s to be accepted or is one among many from its address; or if its traffic with the fleet is only on connections beyond the four a second that it claims for a peer. In one network namespace, a service is missed if it uses sockets that package `net` did not make; on a Unix datagram socket with no connection; or beyond 256 claims. So is one that ends before the next check, if the agent was down, or its queue was full and [no note could be left](N-flood-hides-a-service-with-no-agent.md), or the namespace has over 256 agents, or it had made 32 other claims in that second.
**Test.** `TestANewHostThatReachesOnlyItsPeersIsAwaited`, `TestAServiceWithNoAgentThatTalksToARecordedOneIsAHole`, `TestAServiceWithNoAgentThatIsKilledUnseenIsAHole`, `TestAServiceWithNoAgentInAnotherNamespaceIsAHole` and `TestTrafficFromARemovedHostIsNotSealed` in `test/fleet`; `TestAClientsEndAloneShowsAStrayOnlyIfItIsNoCoincidence` in `internal/host/hostdir`; `TestANewHostIsAwaitedOnTheWordOfItsNeighbour` and `TestOnlyTheFleetsOwnDatagramsAreRelayed` in `internal/host/agent`; `TestADeclaredHostIsAbsentUntilItJoins` and `TestTimeInWhichAHostRanBeforeItJoinedIsPartial` in `internal/seal`; `TestADeclaredHostJoinsWithNoHole`, `TestAHostThatRestartsBeforeItJoinsSaysThatItRanServices` and `TestAHostThatStartsWhileCutOffRecordsItsServices` in `internal/host/agent`; `TestALateAgentLearnsSinceWhenAServiceHasRun` in `test/conformance`; for what is left, `TestKnownIssueAHostThatNeverJoinedIsLeftOut` in `internal/seal`
**Cost.** All reasoned. The time from a declaration to the host's join is partial for good, as is a declared host's time while it is off. Declarations are lost if all of a cluster's recorders lose their disks. Time that was shown as sealed can become partial, from up to a second before the service began, or 5 s after a restart. `status` reads 30 s of summaries more.
Protocol, since 0.4: one agent on each machine listens at an abstract Unix socket, and in a fleet of several machines at the first of the `companion_ports`. A local user who takes either first stops that machine from relaying. An agent that has services and cannot join sends up to 512 encrypted datagrams a second. A recorder of 0.3 ignores the notice of a host that it has never known. The first companion port is no longer free for a process. Every agent has one more abstract socket. A service with no agent takes one descriptor, and makes 256 more system calls for each new local address. Its claims [are dated or withdrawn](N-an-old-claim-makes-a-false-hole.md).
Since 0.5 it also makes up to eight system calls for each of four connections a second with each peer, and holds up to 193 more locks. Each check by an agent takes one more `fcntl`, and two for each such lock on the machine. An agent keeps both ends of its processes' sockets, about 40 bytes each. Sealed time, only on a machine that has such a service: another program is taken for it if it calls a recorded process from the same address and port within 0.2 s (three times in one summary, if that address has over eight connections with the host), or repeats one of its last 64 connections, as may happen in another network with the same addresses. That hole names the service.
**Checked.** `hosts` was right in `pull`, `check` and `status` as hosts came and went. `outside_peers` [was not](N-recorded-peers-listed-as-outside.md). The tests of declarations and of the note on disk fail without their fixes, as do those of the relay between machines and of a service with no agent. The outside checker's `TestKnownFaultNewHostWithoutRecorders` passes. By hand, a job that made one call and exited was a hole, through a wildcard listener and through a Unix path, and the same binary with no host folder was an outside peer. With two fleets in one namespace, on Go 1.26 and 1.27, these made no hole, and every window replayed: `record: false` clients and servers that were built for recording, clients with no host folder, one fleet's calls to the other, `reprise record`, junk at each abstract socket, and two services with no agent that called each other. This found [a late exit](N-a-service-with-no-agent-outlives-its-exit.md) and [a stranger's hole](N-a-stranger-poses-as-a-service-with-no-agent.md). Services that were killed at once, and servers at a Unix path, are now holes. A second attack found [false holes on reused ports](N-an-old-claim-makes-a-false-hole.md), [a relay that could be kept shut](N-a-refused-notice-shuts-the-relay.md) and [a hidden error](N-a-stray-hides-a-deleted-folder.md). A first version believed any match of a client's end within a second; two clients at one address, at 100 connections a second, were taken for each other in one run of five. Only one test needs a datagram to reach an agent, and it has a network namespace to itself.
`TestAClientsEndAloneShowsAStrayOnlyIfItIsNoCoincidence` fails without its rule. `TestAServiceWithNoAgentInAnotherNamespaceIsAHole` failed 3 runs of 6 on a very busy machine. It wanted six holes in the refusal of a fresh second, which comes as soon as one agent has shipped. It now asks for all the time since the six were heard, and passed 19 runs of 20. In the other, with over 1,000 tasks waiting for 32 cores, no agent shipped for two minutes; that was not traced further. Twelve busy services with no agent took an idle agent from 1.5% of a core to 3.7% (measured).
A third attack found that [an agent forgot such a service as it restarted, and missed one that only listens](N-a-service-with-no-agent-is-forgotten.md).

**In 0.8** the detectors of services with no agent, and their tests, gave way to [the inventory](../inventory.md).
