# The store

Figures are from one shared, busy machine of 32 cores (load average 25 to 100), with a virtual disk. They compare designs, and promise nothing.

## The problem

A seal says that everything in a window is on a quorum of recorders. That must stay true when a recorder is killed in mid-write, loses power, or comes
back with a disk that is empty, rolled back or damaged. Shipping may never wait on a long link, and finding a window may not cost more as the recording grows.

| Option | Why not |
|---|---|
| NATS JetStream | Jepsen's analysis of 2.12.1 found acknowledged writes lost on power failure, and from damage on a minority. |
| Raft for the data, etcd's or our own use of it | Orders what needs no order, stalls for every election, and trusts its disks (below). |
| Object storage alone | Another system to run before anything works, and the file-backed stand-ins for it never sync. It is the right place for an archive. |
| Chunks as values in Pebble | Compaction would write each megabyte several times, and damage is found by the file and not by the item. |
| One file for each chunk | A sync of the file and of its folder for each, and no group commit. |
| **Append-only packs on each recorder, quorum writes by the client, and no leader** | BookKeeper's shape. We write repair and retention ourselves. |

None of the others was built. The reasons are from their documents and from published analyses.

An item never changes and has one writer, so there is nothing to agree on. A client sends it to three recorders and counts two distinct disks.
The store knows nothing of logs or images: an item is an id, a topic and a time, a clear summary and an encrypted body. Rosters, manifests, seals
and pins all turned out to be items, and got repair for nothing.

| One disk, `BenchmarkPut` | Three runs |
|---|---|
| 1 KiB items, one writer | 420 to 480 µs each |
| 1 KiB items, 64 writers sharing syncs | 59 to 79 µs each |
| 1 MiB items, one writer | 510 to 580 MB/s, where a whole fleet is expected to make 43 |

## Decisions

**The index has no log.** The packs are one already. Pebble's is turned off, the index records how far into each pack it has got, and opening scans the
rest: about one pack of 64 MiB. An index that will not open is thrown away.

**A torn write and damage are not told apart.** Most logs truncate at the first bad frame, which turns one flipped bit into the loss of all that follows. We never
write to an old pack again, and a reader steps to the next sound frame. A test flips every bit of a frame in turn; each costs that frame and no other.

**What a killed writer left is synced before it counts.** After `kill -9` the bytes are in the kernel's cache, look perfect, and would be vouched for. So recovery
syncs, drops the cache and then reads. That also covers a failed sync, after which Linux calls the lost pages clean.

**Repair is following.** Each recorder reads its peers' order of arrival from a cursor, and fetches what it lacks. Comparing whole listings, or Merkle trees, costs
more as the disk fills. The cursor lives in the index beside the items, so a disk that is rolled back forgets both together; and it names the item at its place,
so a peer that was rolled back can tell that the cursor is not its own. One loop therefore serves for a restart, an emptied disk, a rollback and a missed write.

That made the agent smaller than planned. It was to keep a queue for each recorder, and push the third copy until it got through. Instead it gives a slow
recorder 24 MiB of slack and then skips it, and the peers see to the rest. Its spool holds only what is not on a quorum, whatever the third recorder does.

**A chunk's name is a keyed hash of its plain bytes**, not the hash of its ciphertext. Equal chunks are then stored once in a cluster although age's encryption is random,
and a recorder cannot test a guess. It checks a second hash, of the body as stored, which the signed label carries. The alternative was deterministic
encryption, which would have meant a construction of our own.

**HTTP/1.1.** Each call has a connection to itself, so a log never queues behind a checkpoint, and giving up on a frozen recorder closes the dead connection too.

## etcd, which trusts its disks

Raft assumes that a member remembers what it acknowledged. An emptied or rolled-back member can make a majority with one that lags, and silently lose a write; beside a
live leader, it panics. No node can tell from its disk that it was rolled back, so:

- Whenever the others can do without it, a restarting member throws its data away and is admitted under a new id. It uses its disk only when nobody has a leader, and it knows the disk to be whole.
- etcd is trusted for order and not for memory. A roster only grows, and each is stored as an item on a quorum before anyone hears of it. Every change first merges in the latest of those.
  So when all the recorders are up and etcd is beyond help, they found a new one, and lose nothing.

The alternative was to drop etcd, since a roster that only grows could be closed by two rounds of quorum writes. That is a consensus protocol of our own in all but name, so we kept etcd.

It listens on no port: the recorder passes it its peers' requests. Nine recorders are ready 0.9 to 1.6 s after they start. An idle one, publishing a cut every second,
took 25 MB of memory and 6% of a core (4% with `GOMAXPROCS=2`), and an idle agent 15 MB and 3%. We have not found out how much of that is etcd.

At first a member that was rolled back, while a second was down and the third lagged, could still vote. [Hardening](hardening.md) tells how that was provoked and closed.

## What failed

The first tests of the disk, the spool and the agent all passed at once, and they do catch planted bugs: no sync before the answer, none in recovery, none of the spool, none of its folder.
The real faults came from striking a running fleet at random, and from reading its logs although every window had sealed.

- **Recorders panicked seven times in 115 faults**, with `tocommit is out of range`. We had let a member resume whenever fewer than two peers were serving, reasoning that one alone has no quorum.
  But a leader goes on leading for a second or two, and remembers how long our log was. Now a member never resumes beside a peer that has a leader. `TestAMemberIsRolledBackAsAnotherDies` panics without that.
  A leader that was frozen, and woke, could still cause one panic, until [a member that resumes raised its term](bugs/K27-etcd-panics.md).
- **A new member often took 8 s more to be ready**, which is what held that gap open. etcd's sign of readiness waits for a proposal that is repeated only after that long. We now
  wait for one linearizable read. Of 50 kills, 11 took from 7 to 27 s to be ready again; now the longest takes 3.4 s, of which 1 s is the stand-in's pause.
- **A thousand hosts joining** took 5 s and stored 22 MB, one roster each. Made in groups, it is 0.5 s and 75 kB.
- **A recorder restarted on a disk with no room** panicked inside Pebble, and three that filled together could never have stored the decision to delete. It now refuses to start, in words; and that decision, like repair, may use half of the reserve.

With 24 Larkspur processes under load and 68 faults in 120 s (42 kills, 11 freezes, 7 emptied disks, 8 rollbacks), all of the time sealed and replayed exactly.
The seal lagged by 2.3 s at the median and by 9 s at worst. With the disks of an agent and a recorder full for 30 s, and both killed meanwhile, nothing was lost either.

A harsher run of 150 s froze one cluster's third recorder throughout and killed the other two nine times; killed all three of another cluster at once, 17 times; and 23 times flipped bits
in one recorder's packs, index and etcd. Again everything sealed and replayed exactly, but the lag reached 40 s. While one recorder is silent, each restart of another stops its
cluster's cuts for 4 to 7 s, since the member must first find out that it is needed. That is the price of not trusting its disk.

## Retention

Deleting the oldest pack is wrong, since a binary that was stored a month ago is named by today's summaries.

| Option | Against |
|---|---|
| Store shared chunks again every so often | The agent must know the recorders' policy, and a pin needs more besides. |
| Count references | A count that is wrong once is wrong for ever, and repair delivers summaries twice. |
| Mark from all kept summaries at each sweep | Time and memory grow with what is kept. |
| **Note, for each chunk, the latest time that needs it** | One index write for each mention. Taking a maximum twice is harmless. |

A pack is dropped once half of it has expired, or some of it is overdue, and the rest is copied forward. The same pass is an audit: a chunk that a summary names and the disk lacks is fetched.

There are two races. An agent may have just been told that a chunk is here; so whatever was asked after lately stays. And a pin may race with deletion; so each side
writes to a quorum and then reads what the other wrote. Deleting is the one thing that does not carry on without a missing recorder's word, since it cannot be undone.

With `keep_for: 1m`, the run-up cut to 24 s for the trial, and those 115 faults, each recorder levelled off at about 430 MB while taking 1.5 MB/s. That is twice what was needed, or so:
packs go whole, and a recorder that keeps restarting seldom sweeps. A window pinned five minutes earlier, and the last 50 s, both replayed exactly.

At first only the half counted, and only in a finished pack. An outside test gave recorders 20 minutes to delete something after a pin, and three took 13 s more. The code had no bound at all: a quiet
cluster never finishes its pack, and a pack that is mostly pinned is never half expired. Finishing packs by age would have mended only the first. Now whatever has been expired for a sixteenth of the time that it was kept
takes its pack with it, even the open one. That copies a survivor about 16 times at worst, and only on a recorder so quiet that one pack spans all that it keeps. A chunk that no summary names yet had been dated by its pack's birth, on the wall clock,
which would now have deleted new ones; it is dated by the pack's last write. The same test, with the same seed, then passed on a busy machine, and ended four minutes before its deadline.

A recorder once skipped the summaries that a peer had already expired, so their chunks had no date and passed for new. It stayed over its budget, and moved
the horizon again and again: its peers kept two days where four would fit. `TestTheOldestGoWhenRoomIsShort` showed it, though only now and then; `TestWhatExpiredBeforeItWasReadGoesToo` always does.
