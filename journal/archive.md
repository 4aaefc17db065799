# The archive

## The problem

A cluster's three recorders share a site. When that is lost, so is the cluster's part of every window, and with it every window: a replay needs all clusters.
A copy must be somewhere else, must never hold up a seal, and must be readable with no recorder left to say what is in it.

## What is copied

| Option | Against |
|---|---|
| Each recorder's finished packs | Three copies of everything, in three different orders. A quiet cluster takes many minutes to finish a pack, and a reader needs an index of them all. |
| Windows, as `pull` makes them | Needs the key to the data, which recorders must not have, and a verdict on the whole fleet, which a cut link holds up. |
| Follow one disk's order of arrival, as repair does | The cursor dies with that disk, and says nothing about how much time is whole. |
| Recorders of another cluster | Doubles their disks, and their retention must then know of strangers' summaries. |
| **What a manifest vouches for: chunks, then summaries, then the manifest** | It needs an index of its own. |

None of the others was built. The last needs no new reasoning about seals. A manifest already means "these summaries are saved, and all the chunks that they name";
the archive writes in the order that keeps that true of the bucket, and the same judge reads both. A mark is a manifest cut back to what has been copied.

A turn takes at most two minutes of each host's time. Our first plan had one horizon for the whole cluster, until we saw that a host which came back after a week
would drag it back by a week, and stop the copying of everyone else.

## Packs

At first each chunk was an object, which took a HEAD and a PUT, eight at a time. At 50 ms a request that is 80 chunks a second, and a busy host makes one a second.

| Option | Against |
|---|---|
| More requests at once | The bill grows with the hosts, and a checkpoint is many chunks. |
| Packs, with one index of all chunks | A reader must load all of it, and it grows for ever. |
| **Packs, with an index beside each turn's summaries** | A chunk can be found only from a time that names it. A copier that restarts packs the binaries and bases again. |

Each index lists every chunk that its summaries name, including those in earlier packs. So a reader loads only the minutes that it is pulling, and then reads each chunk by its range.
The copier remembers where it put chunks, and asks the bucket nothing. A turn is a list and three reads for the marks, then a pack for each 8 MiB, then the index and the summaries together, then the mark.
The index is signed and holds each chunk's digest, so a pack needs no signature. Repairs stay one object a chunk, under its name: then no index has to change.

With 16 busy hosts and a mock bucket that answers in 500 ms, the archive was 83 s behind after 128 s, and falling further. With packs it was 10 s behind, after 60 PUTs in 15 turns. One run each, on a busy machine.

The first reader failed on a mock that ignores `Range`, as HTTP allows. A reply that is longer than the range is now taken for the whole pack.

## Gaps

We first derived gaps from each host's chain of promises. That would call the time between a host's leaving and its return a gap. Since recorders now wait for the marks, time that has expired beyond the last mark
is exactly what was given up uncopied. A copier with a stale mark would see such time where there is none, so it reads the marks again before it lists a gap.

A new archive is still copied from each host's first membership on, two minutes a turn, through time that has expired. On an old fleet that takes hours, in which nothing is deleted.

## Who copies

Any recorder may, since objects never change and each mark is true by itself. So there is no election. The first recorder always tries; another starts
once the marks have stood still for four turns for each recorder before it, and stops when it sees somebody else's. The place to resume from is in the bucket and nowhere else.

Marks are appended under keys that sort backwards, and one page of three keys finds the latest. A single key that is overwritten would be simpler, but a recorder that was frozen
would wake and put it back to an earlier time than `status` had shown.

With one recorder down and another restarted, no listing is known to be complete. Retention stops then. The archive must not, since that is when the cluster is nearest to being lost.
It copies what there is, does not count that in `status`, and goes over it again once the recorders are sure.

## Who reads it

Readers ask the archive at the same time as the recorders, and give it one second more if those answer. Asking only after they fail would be cheaper, but recorders that
all come back empty do answer, with a roster that knows of no earlier host. That would seal the past without them.

## Only S3

`gocloud.dev/blob` would give us a folder of files for one more import. Its driver never syncs, so after a power cut a mark could outlive the chunks that it vouches for. We left it out.
The test runs against versitygw, a real server. That does not sync either, so the test shows our use of the protocol, and nothing about any store's durability.

## Seen

In `TestWindowsOutliveTheirRecorders`, on a shared machine with a load average of about 300, 12 Larkspur processes went on sealing while the store was absent, and then frozen. With the copying recorder
frozen too, another had caught up 23 s later, of which 20 s is the standing by. With all nine recorders gone, a window of 23 s was pulled from the bucket in 6 s, 4 s of it spent waiting for them, and replayed exactly.
We have not measured it at a large fleet's rate of data.
