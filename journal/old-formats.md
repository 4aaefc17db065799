# Opening what earlier releases stored

## The problem

A pinned incident may be opened years later. The only test of that had one process with no messages, and accepted a refusal, so nothing failed when 0.2 stopped reading 0.1.

## The test data

`test/releases` keeps what each release's own binary made of two processes that talk over HTTP, with a fault and a pin: a window, the recorder's folder, and its answers to `check`, `replay`, `events`, `find` and `state`.
Today's binary must give the same answers from both. Each release takes about 6 MB, nearly all of it two copies of the service's binary. Plain TCP would have halved that, but the hooks and the
parts of bodies are what changes most between releases. Building with no inlining and no HTTP/2 saved 1.3 MB a release. The recorder runs with its clock set to an hour after the recording, so the test does not age.

Not kept: a gRPC service, several recorders or clusters, and an agent's spool.

## 0.1

We expected to need a migration, and there can be none. A window holds the service's binary, which checks each answer against a CRC-32C of what it writes. So the logs must stay as they are, and only the reader can change.
Little had to:

| What differs | How it is read |
|---|---|
| A write's digest is CRC-32C | `format.Process.Legacy` chooses the digest. A summary in 0.1's layout sets it, and so does a window of version 1. |
| An image's magic number | The layout is the same. |
| A part of a body has only its bytes and its message's number | The driver takes the rest from that message. It has every event shown, which tells it what a part follows. |
| Tallies count fewer events as leaving the fleet | They are read as at least 1, so `why` passes over no part of a log. |

Accepting either digest everywhere would have needed no mark on the process. It would also have brought back, for every release, the collisions for which 0.2 gave up the CRC.

In one run outside the tests, 0.1 recorded 12 Larkspur processes with gRPC, on nine recorders. Its window, and one that today's recorders gave from that data, had the same digests as 0.1 did,
the same 18,039 events, and the same 123 results of a search.

A rerun is refused. It invents answers, and their digests and shapes are those of 0.2 on. Connections with no tags are not paired, since pairing compares today's digests.
0.1's hooks showed no metadata and no content encoding, and `find` says so.

0.1 signed nothing in its archive but the marks, so a host that could write to the bucket could have forged the rest. To read unsigned objects would reopen that for every release, and to sign them unasked would take the decision from the operator.
So `sign-archive` adds the signature in place, on request. The items in each object stay as they were. The test's archives of 0.1 and 0.5 were copied from the kept data by those releases' own recorders.

## Later formats

A reader steps over what it takes for damage, and the sweeper drops a pack in which it finds nothing needed. So a release that went back to a later one's folder would delete it. A release that changes
the frames must first add a file named `format` to the folder of packs, and this one then refuses the folder.
