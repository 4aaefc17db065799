# Decoding stores and queues

**The problem.** A database's traffic showed as "261 bytes to outside". Queries were not linked to their answers, and a number in binary could not be searched for.

| Option | For | Against |
|---|---|---|
| Hooks in each driver | Exact names and goroutines | One set of edits for each driver and version, and a cost to the live service. Old windows gain nothing. |
| **Decode the bytes offline** | Any driver, and any window | A segment may begin in the middle of a connection |

`protocols.Session` recognizes a protocol at the first write that begins a request, and starts again after anything that does not parse.
PostgreSQL uses pgx's `pgproto3` and `pgtype`, and MongoDB its driver's `wiremessage` and `bson`. The usual clients of Redis, MySQL, memcached and NATS export no parser, so those are written here.
Each is tested against its real server. MongoDB's test runs only where `mongod` is on the path, since Debian has none. Kafka uses franz-go's `kmsg`. Neither Debian nor conda-forge has its server, so it is tested against that library's `kfake`, with three versions of the protocol and each compression. Its records are not linked: a client batches them in another goroutine, so that needs hooks like those of nats.go.

## What a search reads

It reads both the bytes and the decoded text. Reading only the text would let binary traffic count as covered, but a decoder's omission would then be a silent miss. So binary protocols are still named as not fully searched.

## Joining in the middle

- A client that pipelines may have commands under way at a checkpoint. Their answers would go to the next commands. In Redis that shows as one answer too many, and the earlier answers are then moved. `trace` sees the correction; a `find` may already have listed a read with the wrong method.
- A PostgreSQL statement may have been prepared days ago. Looking for it in the checkpoint served only pgx, and found none at the messages level, which has no image: a search there missed 120 of 240 inserts. So the connection now keeps each statement with its description, and shows it whenever it is executed. The messages level logs it once in a segment.
- MariaDB leaves out a result's columns if it has described them before. The first run against the real server showed that.

## Queues

nats.go buffers what is published, and a flusher writes it. What arrives goes through a list under a mutex. Neither makes a note, and one write carries several requests' records. So three optional hooks note a record's checksum and its goroutine.
A header on each record would link the two sides exactly, but subscribers would see it, and it counts against the server's limits. Contents are used instead, and only by `trace`: no payload is dropped and no order is proved on that evidence.
