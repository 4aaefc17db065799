# Sharding a cluster's hosts over groups of recorders

## The problem

Every recorder stored its whole cluster, and answered every one of its agents. So a cluster could take no more than one machine's disk and cores, and more recorders only made more copies.

## Options

| Option | Why not, or why |
|---|---|
| Each group is a cluster of its own, with a roster | It needs the least code, and was the first plan. But a reader who has not heard of a group would seal time without its hosts, so a group would have to enrol in another's roster before it took any. And a process's log could not span two rosters, so no running host could move, and a new group would relieve nobody. |
| Shard only the chunks | Seals are untouched. But a recorder's profile is mostly small calls: `Put` is 8% of it. Retention needs the summaries beside their chunks, too. |
| Shard by a chunk's hash | Every agent would call every group, and one group's outage would stop every host. |
| **One roster and one manifest; chunks, summaries and all of an agent's calls go to its group** | Chosen. A host is awaited by the one roster wherever it ships, so a reader who lacks a group sees a gap, and never a seal. Promises tile by host, so it does not matter which group has which. |

## How it works

**Receipts.** Each recorder of another group follows that group's summaries, and at its turn stores a receipt for each on the main group: about 130 bytes with the host, the promise and what the publisher looks at. The main group's publisher takes those as it takes its own summaries,
so fences, farewells and the detection of clones are unchanged, and work across groups. The turns come a quarter of a cut before the main group's. All three recorders send every receipt, so none keeps state.
A manifest for each group, merged by the main one, would have been a second place for all those decisions.

**Moving.** Rendezvous hashing gives each host its group. A summary's chunks must be in its own group, since retention and the archive work within one. So each spool belongs to a group, and a move begins a new one.

| When does a host move? | |
|---|---|
| Once its spool is empty | It never is, if the old group is overloaded, which is why one adds another. |
| It ships its backlog first, and then records again | Its rings would overflow meanwhile. |
| **At once, with two spools** | Chosen. The new spool's chunks ship at once, and its summaries once the old spool is empty. |

**Time.** Only main groups vote on the fleet's time, or a cluster that had doubled its recorders could not restart without the new ones. The others follow as agents do, and make exchanges with every main group, since a main group with no hosts has nobody to store its own.
Their boards watch only their own cluster. So calls between recorders grow with the number of groups, and not with its square.

**Readers** list summaries from every group. The manifest spans what each group has stored, which shows a group that has lost every disk, or that a config lacks. A lazy window's plan does not say which group had a chunk, so it asks the host's preferred one first.

## What it gains

`bench groups` gives each recorder one core, and its data a folder in memory. Each group gets about 48 synthetic hosts, which ship Larkspur's real chunks as fast as they can, with no clock exchanges. These are three runs of 5 s each, on 32 cores.

| Groups | 1 | 2 | 4 |
|---|---|---|---|
| Flushes a second | 990, 911, 1,025 | 1,603, 1,649, 1,798 | 2,889, 3,263, 3,177 |
| Recorders' CPU, cores | 2.6 | 5.1 | 10.2 |

So the two doublings gave 1.67 and 1.93 times the capacity. The recorders were as busy in each, so a flush cost more once there were two groups. Receipts, and cores that share a cache, may explain that; it was not profiled.

At first every agent of the fleet started again when a group was listed, and stored its binaries afresh. Now only the hosts that move do so. Before that change the fleet test once left most requests unanswered, on two cores that much else shared; the cause was not isolated.

## How it is checked

`TestHostsAreShardedOverGroups` runs the simulation's storms on three groups a cluster: there from the start, added, or drained. The new config reaches the nodes and the operator in any order, over up to 12 s. Each group loses a disk before the last pulls.
`TestAGroupOfRecordersIsAddedUnderLoad` does it with real services, and replays the time of the move.

## Restores, pins and reloads

The first design was unsafe in three ways, and the config refused a second group until they were mended.

| Fault | Fix | Test |
|---|---|---|
| A group stored no seals, and only its first summary showed a loss. So a group that was *restored* had its lost time listed as sealed. | Every group stores the seals, and sealed time around its summaries is in doubt unless its own disks have that seal. Comparing its last summary with the manifest was rejected: that shows nothing once its hosts have shipped again. It costs a note in each group at each sealing, and one listing in each look. | `TestTheTimeThatARestoredGroupLacksIsListedAsLost` |
| A lost pin was still listed as held by the group. | A loss takes all of that cluster's groups off the pin. Groups adopt each other's pins, since one may have no hosts to hand them back. | The same, and `TestAGroupAdoptsThePinsOfItsClustersOtherGroups` |
| A node that had missed a config asked only the main group whether it could skip to the next. | It asks each group whose list has changed. | `TestANodeSkipsToAGroupsListOnlyIfThatGroupAcceptsIt` |

`test/deletion` also runs its restores, rollbacks, pauses and damage with the host on a second group, so that the main one has no host.

## What a cut stores

Each cut stored the whole roster twice, in the roster's item and in the manifest: 14.8 GB a day for 1,000 names and one idle host, and 45 GB for a roster at the size where it begins to forget (reasoned).

| Option | Why not, or why |
|---|---|
| Name fewer Services | Done first, and it ended that one case. Hosts that have left cost as much. |
| An item with the changes since an earlier one | Any one copy of a roster is enough today, which restores, emptied disks and expiry all rely on. A base would have to be on each disk, and be kept. And a recorder of 0.7 would read the changes as the whole roster. |
| **Whole items, which a pack stores as deltas** | Chosen. Nothing above the disk changes, and a pack still needs no other. |

A delta is the label compressed by zstd, with the topic's last whole label in that pack as its dictionary. A whole one is stored again when its deltas add up to its own size.

| Hosts on the roster | One roster | Each later cut's |
|---|---|---|
| 100 | 14,274 bytes | 170 |
| 2,000 | 282,932 | 134 |

The first version bounded nothing else, and an idle cluster's pack could then stand for gigabytes of rosters, which each sweep would decode and hold in memory. A pack is now finished once its deltas stand for 512 MiB.
Whole copies so add about 300 bytes to each of those cuts at 2,000 hosts, and otherwise no more than the deltas take (reasoned).

The table is from `TestWhatACutStoresDoesNotGrowWithTheRoster`, whose items have no signature. A manifest still has each *running* host's latest promise, as its summaries do. What is sent and parsed at each cut is still the whole roster.
One damaged sector can now cost a disk minutes of rosters and not one. So a disk that has lost its latest roster has no say until that is repaired.

## What is left

- The hash takes no account of how busy a host is, and balances few hosts poorly.
- A host does not fail over to another group, though a move would allow it. Its backlog would have to be stored afresh.
- The main group takes its full share of the hosts, besides the manifests.
