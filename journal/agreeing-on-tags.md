# How tags travel between processes

## The problem

A read must name the write that it came from, and its process's clock must pass that write's. An outside peer must never see a tag, and
recording must not change what a service's sockets do.

## What 0.1 did, and why it was replaced

It put each tag in front of its bytes, and had recorded clients dial a second TCP port, so that both ends knew that the stream was framed.
That needed a driver which read ahead, buffered writes and made up their results. Bytes were lost at exit, failed writes seemed to succeed, a child that was given a
socket read tags as data, firewall rules and listener options were bypassed, and the fleet's secret went to whoever connected.
The files in `bugs/` for K7, G6, K8, Y1 and Y3 give the details.

We had rejected "no tags in the stream; match by byte offset", since offline matching gives no logical clock. Matching by offset *live* does.

## The design

- **Each process has one UDP socket for tags**, at a port from `companion_ports`. A listener's entry in the directory gives that port.
- **The service's call is made as it was asked**, and gets the kernel's result. The driver holds no bytes.
- **A tag is sent just before its write.** It names the connection by a keyed hash of its addresses, and the write by its offset in the stream. Both ends count bytes from the
  start, so tags can begin late and a lost one does not affect the next. A read takes bytes of one write at most.
- **A datagram's tag** is matched by a keyed hash of its bytes and source port.
- **Every message has a MAC** (SipHash-2-4, under the fleet's secret) that covers the connection's number. `shim/tag` has the layouts.
- **A close, a shutdown or an exit is announced too**, so the end of a stream is stamped after it.

On one machine a tag is in the reader's queue before the bytes are. Between machines it can be late, so a read waits up to 1 ms for it, and after one wait in vain
no read of that process waits for 50 ms. A read with no tag keeps its payload and is flagged `Unlinked`; `why` then says `unknown`, and never `concurrent`.

On one machine a tag is lost when the reader's queue overflows. The reader then asks for the writer's last tag, and is stamped after that
([N-overflowed-tags-invert-order](bugs/N-overflowed-tags-invert-order.md)). Where bytes could belong to either of two tags, the read names neither.

## Details that mattered

- **A write is recorded before it is made, but only the kernel knows its result.** If they differ, the process appends a second record with the same number, and the agent
  stores only that one. The agent does not read past a write that is being made. It waits up to 100 ms for it; if the process is stopped for longer and the result then differs, there is a hole.
- To make amendments rare, a write from package net that may not fit is shortened to half of the free buffer, and to no less than 16 KB. A write that may still be cut short has its tag marked unsure and confirmed
  afterwards. Bytes that are read under an unsure tag are kept.
- **A server may speak first.** Only `connect` chooses the client's port, so the client cannot name the connection until the server may have accepted it. It therefore says beforehand that it
  is dialling. `accept` waits up to 1 ms for the rest, and until then the server sends its tags to every process that is dialling.
- The client of a Unix stream binds its end to an abstract name, which stands in for its address. The driver hides that name from both ends.
- **Offsets are wrong if another process uses the socket.** Tags stop when a copied socket meets a fork, or a socket is sent away or made blocking. In case that is missed, a tag has a hash of the
  write's first 512 bytes, and a mismatch stops the tags as well.
- A service with an edge-triggered loop of its own takes a short read or write to mean that the socket is empty or full. Its calls are never shortened. A read of several writes names none, but the clock passes them all.
- A closed connection's entry stays for the next 8,000 connections or more, so its messages are not accepted again for another between the same addresses. Where a Hello could be of a connection that the server
  has forgotten, or never knew, the server sends a challenge ([Y1](bugs/Y1-stranger-forges-a-tag.md)).
- Most tags have a short form, which is coded against the earlier ones: about 8 bytes over loopback, and 10 to 13 between machines. A reader that cannot decode one, or finds bytes without a tag, asks for a long one
  ([N-tags-over-16-bytes](bugs/N-tags-over-16-bytes.md)).
- If the kernel cuts short a write whose tag was not marked unsure, that write begins a hole ([N-read-passes-a-short-write](bugs/N-read-passes-a-short-write.md)).
- Processes that share a port by `SO_REUSEPORT` have numbered entries. A client tags to them all until one answers ([N-fault-misses-a-sender-with-no-tags](bugs/N-fault-misses-a-sender-with-no-tags.md)).
- A process that cannot follow a tag's time passes it on in a message of its own ([N-order-through-an-absent-host](bugs/N-order-through-an-absent-host.md)).
- A process asks for the same UDP port in each life, so other machines' entries stay true across a restart.

## What it does not handle

- A tag is sent again while TCP retransmits its bytes, at [100 tags a second for each process](bugs/N-repeated-tags-flood-a-link.md), or if it is the latest when its reader asks. One that is lost alone, or that the bytes overtake as a link heals, leaves its read unlinked. Unless a later tag has come, only an estimate of
  the writer's clock orders such a read after its write. A rerun takes those bytes to be the next in the stream. It cannot place them if no tag came between the last checkpoint and the change:
  it may then stop with an error, or, if the two ends' checkpoints are far apart, repeat them.
- An inherited listener is not listed, nor is a fifth process that shares a port. Address translation makes the two ends name a connection differently. Both count as outside.
- A process that is killed announces nothing, so only an estimate of its clock orders what its peers then see.
