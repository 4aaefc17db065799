# Hardening: old disks, forgers and gluttons

The fixes for the roster, the forged tag and the kill at birth each have a test that was seen to fail with the fix taken out.

## A majority that has forgotten a host

A host joins while recorder C is away. A dies, B is rolled back, and C returns. B and C are a majority, and closed a roster without the host at the first
attempt to provoke it. Every window after that would have been sealed without it. We had thought that the copies on the recorders' disks made etcd's memory
harmless, but the code that read them never asked whether its listing was complete.

From B and C this looks just like a plain restart of B while A is dead for good, which the published schedule of faults deals all the time. No rule can be safe in
the one and live in the other without a witness that is not rolled back with the disk.

| Option | Against |
|---|---|
| A restarted recorder waits for both peers | With one dead, any restart stops sealing until an operator comes. |
| It waits for a while | It is then wrong after a while. |
| A join needs all three disks | No host can join while a recorder is down, and its services then run unrecorded. |
| Other clusters are the witness | A fleet may have one cluster, and cuts would wait on long links. |
| **A note in the machine's memory** | A reboot loses it, and then the first row applies. |

The note is the height of the disk's latest roster, written to tmpfs before that roster is acknowledged. A recorder whose disk is as high as its note has lost
nothing. Any other neither resumes its etcd nor counts towards a listing of rosters until it has caught up with both peers. A machine that is restored from a
snapshot *with* its memory defeats this.

The stricter rule uncovered another bug (seed 45 of the simulation). A recorder threw a damaged index away without syncing the folder, so each crash brought
it back. Its peers used to carry on without it, and nobody noticed. `TestAnIndexThatWasThrownAwayStaysAway` fails without the sync. Seed 1187 showed a second: Pebble takes a flipped bit in its manifest for a torn write, opens
with part of it, and panics in a later compaction. The manifest is now read strictly first, and the index rebuilt if that fails.

`TestPeerKilledBehindACutCausesNoStorm` passed with its fix taken out, since a cut both ways holds a reply only by chance. With a cut one way, it failed three times
of three, with 660,000 to 1,040,000 events against its limit of 100,000.

## A certificate for each host

The authority's key is thrown away, but hosts are added for years. So there is an issuer below it, whose key is kept, and a recorder takes whatever that has
signed for an agent or for nobody. A summary's host is compared with the caller's as it is stored. Signing each summary would cover the archive too, at a
certificate and a signature in every one, and a check of each in every pull; we did not build it.

## A tag from the far future

| Option | Against |
|---|---|
| A hole until the tag's time | One datagram stops sealing for a year. |
| Refuse the bytes | A wrong clock would then break live traffic. |
| Take the bytes as from outside | We wrote this first. But it may be the *reader's* clock that is behind, as after its machine was suspended, and honest deliveries would be sealed before their sends. |
| **A hole until the tag's time, or for 30 s** | A forger who keeps on keeps the process in a hole. |

The delivery is in the hole, and so is never stamped. What is left is a tag that is honest and more than 30 s ahead, whose effects could outlast the hole. If the sender
is wrong, its agent puts it in a hole on finding a stamp 15 s ahead. [wild-clocks.md](wild-clocks.md) deals with a whole host that is wrong, agent and all.

## The last write of a killed process

A write is recorded before it is made, since recording after would lose what others saw. A kill between the two then leaves a line in the replay that nobody saw live.
[That has a page of its own](last-write.md).

Testing it found a process killed between its start and its first checkpoint. It had done nothing, and yet it was a hole that broke its window.

Killing only the child that wrote that first image was a hole too, of 185 ms, since no earlier checkpoint can stand in for it. Now a starting process waits for the image, and forks again if the
writer dies: its memory has not changed, so the new image is the same. The wait is for 2 s at most, since the writer may be behind a frozen process that is copying the same binary; writing the image with no child could not have been
bounded so. If the process and its writer are killed together in those first moments, as a control group's kill does, the agent reports the image as *stillborn*, and the seal passes over it: none of the service's code has run.
We first had the seal work that out, from a log of three events. The simulation refused it (seed 1991), since such a log may end in an exit of the process's own, which a window must hold.

That wait had a cost that we missed. `reprise up` took a service to be ready once it had a ring, and so now returned while it still stood there. A test of retiring recorders lost one request, and once three, on two cores. We put the first
down to a busy machine, and were wrong: on two cores the first callers were refused in 6 starts of 16, against none of 16 before the wait. `up` now waits for the image too, and none of 32 were.

## A replay's memory

An honest process maps gigabytes that it never touches, so a limit on addresses will not do, and a limit for each process does not bound their sum. A control group
needs privilege. So a guard adds up what the replayer and its sandboxes hold, page tables too, and kills the largest sandbox when that passes fifteen sixteenths of what was free.
It looks more often as the limit nears. Shared mappings, which could hide pages from it, are forbidden; and should a process outrun it, the kernel is told to choose sandboxes first.
