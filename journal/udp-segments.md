# Segmented UDP writes, and where a datagram went

## The problem

quic-go sends with `UDP_SEGMENT` by default: one write, which the kernel cuts into as many as 128 datagrams. The write had one tag, whose hash was of all its bytes, so no datagram matched it.
Between two recorded hosts, 40 of 40 deliveries were from `outside`, and a partition stopped none. Pairing could not repair that, since it compares whole digests too.

## Options

| Option | Why not, or why |
|---|---|
| Make one call for each segment | It changes what the service sees: a partial failure, and no joined read at the other end. |
| One tag with a hash for each segment | It needs a new kind of message, of up to 1 kB, which a reader of 0.7 would count as a forgery. It would save packets, and is the next step if their cost matters. |
| Call every such datagram `unknown`, and refuse the fault | True, but QUIC would have no links and no faults. This is now only what happens when no tag arrives. |
| A tag for each segment, with its offset | Chosen. A datagram's tag already had an unused offset, and a reader of 0.7 still links the first segment. |

The cost is one tag packet for each segment, as for unsegmented datagrams. So recording takes back the system calls that segmentation saved. That was not measured.

A reader with `UDP_GRO` gets segments joined again, and a network card may join those of several writes. The driver asks the kernel for the segment size with a peek, and matches each segment.
The read names a write only if all its segments have consecutive tags of that write; otherwise its peer is `unknown`. A fault judges a joined read as one message, by its last tag.

Readers keep the payloads of segments, even on one machine. Between machines they are kept anyway, so regenerating them was not tried.

## With no tags

Behind a firewall or a translator there are no tags. The write's record now has an envelope (`abi.Envelope`): its destination, its segment size and the digest of its first segment.

- The digest lets `fault apply` match the two ends, and so refuse a fault that would spare them.
- Any untagged read from a private address whose size fits some recorded write's segments is `unknown`. A stranger's datagram of that size is `unknown` too.
- The destination shows that a lost datagram went to a recorded socket, and lists a peer that only receives.

The envelope uses three fields that a write left empty, so the log's format is unchanged. A wrong guess: `Checks` looked free too, but the ring stores a body's length in it, and a tape takes it as a preemption limit.
A record of its own would have been cleaner, and every tape would have had to skip it.

## Reruns

Before, the model sent a segmented write as one large datagram. It now cuts the write by its control message, by `setsockopt`, or by the option that the socket's recorded writes show. It never joins segments, which Linux need not do either.

## Tests

`TestEachSegmentOfADatagramIsLinkedToItsWrite`, `TestAPartitionStopsSegmentedDatagrams` and `TestSegmentedDatagramsBetweenMachinesAreLinkedOrUnknown` in `test/fleet` cover the control message, the option, `sendmmsg` and `UDP_GRO`.
By hand, with quic-go 0.66 between two hosts of one machine, all 873 deliveries named their sender, a partition stopped every stream, and a rerun completed the same 39 uploads.
No test has a card that joins several writes.
