# Closed membership, and peers that are recorded, outside or unknown

## The problem

Up to 0.5 a seal claimed that no unnoticed service had run. Eleven detectors tried to prove that, and seven known issues were left.
The worst ([S4](bugs/S4-host-that-never-joined.md)) needed no fault: a new machine that reached a service and none of Reprise's ports was listed as an outside peer, and time was sealed without it.

## Peers

This is how 0.6 and 0.7 did it. [peers.md](peers.md) says why the matching of connections was removed.

A summary lists its processes' untagged peers, the client's port of each connection, and the addresses of its machine and of its processes. `seal/peers.go` classifies each peer from those alone.

| Option | Why not, or why |
|---|---|
| List unknown peers, and seal all the same | That is 0.5. |
| Pair every connection, and call the rest unknown | A database on an enrolled host, or one lost summary, would need a name. An enrolled host already accounts for the services on it that cannot record. |
| Hash both addresses of a connection, as 0.5's `status` did | DNAT changes one of them, so every ClusterIP would be unknown. |
| Name a connection by its client's host and port | Chosen. It survives DNAT, and SNAT that keeps the port, and takes about three bytes. Pairing is needed only for addresses that no host has. |
| Take a translated address as recorded once any of its connections pairs | It would hide one unenrolled backend among several. Only connections that were written to and not read from get this rule, since a paused server has not accepted them yet. |

Two pods of one host may use the same client port at once, so one connection can be paired wrongly. An unenrolled backend stays hidden only if that happens to all its connections in a summary.

A restarted agent did not know its processes' open sockets until their next checkpoints, and gave their reads to every address that they had. Each restart would then have made a peer that was named with a port unknown for an epoch. The bookmark now holds the sockets of each process.

Names are in the roster, so they are on a quorum and in every manifest. `peers add` writes to every cluster, and needs one. A withdrawn name keeps its earlier time, which may have been sealed by it.
Summaries of 0.5 list no addresses, and their peers count as outside, so old time stays as it was.

## Hosts

| Question | Options | Chosen, and why |
|---|---|---|
| What ends a membership? | A lease (`remove_after`); a statement | A statement: the host's farewell, or `hosts remove`. A lease turns a long partition into "complete". With a verdict for each process, a silent host costs only its own. |
| Does a farewell take effect at once? | At once; after 15 s | After 15 s, as before. An agent that is only restarting would otherwise leave, and a service that started meanwhile would be outside the claim. A join now uses up the farewell in the roster, so a recorder that decided a moment earlier cannot remove a host that is back. |
| What of a machine that crashes and restarts? | Always ask an operator; match its name, address or disk; let it name its earlier boots | It names them, from a file in its data folder. Asking an operator would leave the fleet partial after every power cut. The file has the hardware's id, and a running agent holds a lock for its incarnation, so a copied disk names none where either shows the copy. An incarnation's number also begins with a hash of its boot id, so an agent that has lost both its folders can see on its own kernel that the last one is dead. |
| What if a removed host comes back? | Void the removal (0.5); drop its logs of that time; keep them | Keep them. Dropping them would make a loss of every message that others read from it. Its obstacles in that time are set aside (`seal/enrolled.go`): they are listed as missing, and change no state. |

Deleted with that: start, running and standing notices and their relay, early-start marks, witnesses, released addresses and tombstones. Rosters that 0.5 stored may hold `early` and `void`; they are still honoured, so that time which it found incomplete stays so.

A wrong guess: clone detection looked like one more detector to delete. But two copies of a running machine ship logs with the same event numbers, so a window of that time would be false. It stays, and still withdraws a seal. It taints only that host's processes.

A service that cannot record used to take back its host's promise, which made every process there missing. A summary now keeps the promise, and says `Unrecorded`.

## The roster's size

| Option | Why not, or why |
|---|---|
| A key in etcd for each host | Every cut would read them all, and etcd would again be trusted for memory. |
| Only a hash in etcd | The roster would have to be on the disks before it was ordered, where readers merge whatever they find. |
| In etcd, only what the disks may lack | Chosen. Rosters already merge by union, so the value is a small roster, and 0.5's recorders read it unchanged during an upgrade. |
| Order cuts without writing | It needs a second round for every join. Writes of about 100 bytes, with compaction, were enough. |

Forgetting does not pass through etcd. If a race loses it, the next sweep repeats it.
With an archive, each mark already holds the roster of its time, so nothing new is stored: a reader finds the last mark before the horizon passed its window, by halving.

Not done: the recorders' disks and the manifests still take the whole roster at each cut, and an old pin [holds the horizon back](bugs/N-roster-only-grows.md).

## Start-up

| Option for a service that finds no page | Why not, or why |
|---|---|
| Wait ten seconds, then run as stock Go (0.5) | It harms the service, and one that gives up is missing for life. |
| Run as stock Go at once | A service that beats its agent at boot would be missing for life. |
| Have the agent make a provisional page before it enrols (0.5) | It needs an agent, and gives the fleet's secret to processes that no seal awaits. |
| Begin in a hole with a private page, and make the ring later | Chosen. It was built for 0.3 and undone, because a seal then claimed that no other process existed. |

Until it has a ring the process is a stray to any other agent of its machine, so traffic over loopback is refused too. It stops taking those claims one look before it drops them, since package net may be in the middle of taking one.

Time from `exec` to a listening socket, for a 10 MB HTTP server, 40 turns each, on a machine with a load average of 290:

| | Least | Median | Most |
|---|---|---|---|
| Stock | 2.7 ms | 6.6 ms | 20 ms |
| With no agent | 11.6 ms | 22.7 ms | 69 ms |
| Under `record` | 9.4 ms | 17.2 ms | 61 ms |

It was not measured on a quiet machine. `nameBinary` still hashes the whole binary before the service runs, so a much larger one will miss 50 ms; the image's writer could do that instead.

## What is left

- **Names in answers.** `format.PeerNames.Lookup` gives a peer's name, but windows do not carry the names yet, so events still say `outside`.
- **Header tags.** A delivery whose header names a sender on a removed host does not reach `Run.Heard`. So behind a named proxy that host is taken for outside.
- **An inventory** of what should be recorded came in 0.8, and replaced most detectors; see [inventory.md](inventory.md).

## Case D1 on a starved machine

D1 (the agent returns to a full host folder) failed now and then with "nothing was sealed in 62 s". Three copies at once on 8 cores, at a load
average of 250, all failed. One alone passed, at a load of 120 to 200. In the three, the agent was up and shipping: the cluster stored about 500 MB,
while the services offer up to 20 MB a second, and the folder had 13 to 46 MB free again. But the host's promise stayed near the time of the restart,
so later time was `open`. Nothing was sealed wrongly.

The likely cause is that the agent had too little CPU to overtake its services. That is not proved, and 0.5 was not run under the same load.
Nothing was changed. An agent that is behind could order its services to stop recording until it has caught up; that is not built.
