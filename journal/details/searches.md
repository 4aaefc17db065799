# Searches and traces, in detail

These are the thresholds and rare cases behind [searching.md](../../docs/searching.md) and [trace.md](../../docs/trace.md), as of 0.8.

## A history

- While the first hits are replayed, the hosts search [in full](../../docs/searching.md#what-a-search-covers), as far as `--within` on both sides of `T`. The window grows to hold any further hit. Once a story is found, busy hosts undo encodings only in the minutes around it, and `unfinished` names the rest; `--thorough` decodes all. A shorter `--within` is quicker.
- What a host could not search of the window's time is fetched and replayed too, with the senders that it needs. That host is named, as `unscanned` in JSON. A lost frame and a service built by 0.5 cost time, and so do `--decoded` and a number of under six digits.

If the text comes within `--gap` of either end, the search widens, as far as `--within` or the nearest expired time. If nothing ran in `T`'s epoch or the one before, it says so and stops. Its last lines say just what was searched, and why it went no further on
any side that may hide more. Beyond a silence of `--gap`, what no host could search is replayed too, if the time within `--within` has at most 5 million events and nothing missing. A given window is searched up to the same number.
Otherwise `unfinished` names the time that was left out, and its hosts. `--thorough` has all of it replayed.

Time that is not sealed as a whole is searched as with `pull --partial`. A silent host is awaited until 15 s after the end of that time. The answer lists the gaps as `missing`, and `unfinished` names those of the story's own processes and their peers.
If nothing holds the text and some events are missing, `history` exits 3.

### A silent host

A host that does not answer, has been removed, or has lost its cache, can be searched only by replaying its processes with all their senders. Every message is cached at both ends, so the other hosts' hits name those of its processes that had a part in the story.
If the window has over 1.25 million events, only those are replayed, and any that their messages name in turn. All of the host's are replayed if a message of the story has a recorded end that it cannot name, if most processes are unscanned, or, in `T`'s epoch, if no host has a hit. The last two do not apply if most of a window of over 100 million events is unscanned.

The same goes for the largest of the segments that a host answers for and cannot scan, such as those at the messages level, beyond 1.25 million events.
The others are listed under `missing`, and `unfinished` names them. Their output, and their traffic with each other or the outside, were not searched. `--thorough` leaves out none.

## On the hosts

The cache leaves `spool_size` of its disk free, or a quarter of a smaller disk. In the host folder, each process takes what it exchanges in a second or two, and 16 MiB at most.
It takes no more once the folder has less than 1 GiB and less than three quarters free, and never over an eightieth of its memory limit. What does not fit is not cached, and no service waits.

A search runs in a child of the agent, `reprise scan-cache`, six at a time at most. It gets only idle CPU time, and is the first to be killed if memory runs out. If batch work fills a host's cores, `search_when_busy: true` lets searches compete for them.
Do not give the agent a CPU quota, which a search would use up. A host that is silent for 3 s, or falls that far behind 256 KiB a second, is given up on, and so is one that takes five times as long as most, and 6 s more. A host reads protobuf's numbers as every type that they could have. For a number of under six digits, or with a sign or a point, gRPC's messages are searched by replay.
Each host lists what it did not scan, by comparing its scan with its own summaries.
A host also scans 2 s on each side of the time that is asked for. What it cannot decode without earlier bytes, it leaves to a replay. It does not find an encoded text that began to arrive before that.

## What is searched

Output is whatever is written to the file of descriptor 1 or 2, by any descriptor. Text that lies across several reads or writes of a stream is found at the last of them.

The metadata of a gRPC call is listed with its first message in that direction. If none comes within about 250 ms, it is listed as a part too.
Some bytes belong to no message: a request that net/http refuses, a 1xx reply, a long body that nobody reads, a read of a socket that is set to block, and what was read ahead of a hijack. If a connection carries the text more often
than its messages hold it, the search names its first such read or write as not searched. It sees through TLS and HTTP/2's header compression to tell, except in a binary that 0.2 built.

A streamed body is listed in parts, each at the write or the read by which it passed, even if its stream began before the window. Such an event has `part` set, and the
kind and method of its message, which is `begun_at`; `events --all` and `why` show it as a write or a read. It is linked to no other end, since the two ends cut a stream in different
places. A body that ends within about 250 ms of its head is listed whole, at its message's event, as is that much of a body with a fixed length. If it took
other events meanwhile, `ended_at` is the last of them, and the body's text may date from as late as that. If that would list it before another result whose text passed earlier,
`find` and `history` list the parts that hold the text instead, as they do if its head is before `--from`. `export` always has such a body at its message.

| Kind | Encodings that are undone |
|---|---|
| Escapes | URL, JSON and Go, HTML, quoted-printable, HTTP's chunks |
| Bytes as letters | base64, base32, hexadecimal; and a UUID or a long hexadecimal id as its bytes |
| Bytes as numbers | a list, as `%v`, `%#v` and `% x` print it or as a JSON array; a hex dump |
| `binary` | a whole number, float or date whose type is not known, as in PostgreSQL's `COPY`; a database's time, written with a space or a `T` and any offset, as HTTP does, or as a Unix time in s, ms, µs or ns; in an unknown protocol, a large number in eight bytes |
| Compression | gzip, zlib, zstd, LZ4, Snappy; and raw deflate or Brotli that is written in letters or numbers |
| Framing | protobuf's strings, gRPC's prefix, WebSocket |

- Bytes that belong to no message, such as a request that net/http refused, are reported as not searched if they hold the text. A refused request is also reported if it is not plain.
- A stream's first bytes are reported as not searched if they may be the last three or more of a text that began before the search.
- In binaries built by 0.5 or earlier, searches see through TLS only in net/http and gRPC. A PostgreSQL statement that was prepared before the checkpoint shows as `EXECUTE`, unless pgx prepared it.

## Traces

| `uncertain` | The span's place rests on |
|---|---|
| `goroutine` | A goroutine that the request started |
| `channel` | A value that the request sent, which that goroutine then took |
| `timer` | A `time.AfterFunc` or a `context.AfterFunc` that the request set |
| `message` | That goroutine having read a record, or a message that has no reply to mark the end of its work |
| `equal-bytes` | A record in a queue having the bytes that the request put there |
| `parent` | A span above it that is uncertain |

Here *yes* means drawn with a `?`, and `uncertain` means only named after the tree.

| Work passes by | In the trace |
|---|---|
| A `go` statement, `time.AfterFunc` or `context.AfterFunc`, before or after the reply | Yes |
| Ending the context of another request's `context.AfterFunc` | `uncertain`. If an earlier such function set it, yes, and it is `uncertain` for that one's request. |
| A channel, to a pool of workers or through a dispatcher | Yes |
| A channel, to a goroutine that makes one call for a batch and then answers each | Yes, as `shared`. Several calls for one batch are `uncertain`. |
| A channel that a ticker's loop drains | Goroutines that the loop starts, yes. Its own calls are `uncertain`. |
| A channel that the worker made itself | Yes, if the request had made no call yet or the worker gets over two jobs from it; otherwise `uncertain` |
| A channel that another request's handler keeps reading, as a stream's does | `uncertain` |
| A call of another request that this one waits for, as in `singleflight` | `uncertain`, if it waits on a `sync.WaitGroup`, a `sync.Cond`, a mutex or a channel |
| A `traceparent` that only one request in that process has | Yes, and certain |
| A goroutine that takes from a Redis list after the reply | Yes, if it takes one record and ends. One that takes several and never ends works for those. Otherwise `uncertain`. |
| A consumer of a Redis list that then takes from another | `uncertain` for both records, until the first list gives another |
| A list under a mutex or a `sync.Cond` | `uncertain`. A goroutine that drains it and ends is drawn under the request that started it. |
| A goroutine that a request starts, and that never ends | `uncertain` once the request is answered |

An exact process stores nothing for this, since the handovers are seen in its replay. One at [the messages level](../../docs/exactness.md#the-messages-level) logs them,
up to 32,000 a second and 32 for each message or output. Past that, the trace says that calls may be left out. It has no timers there.
In a binary of 0.5 or earlier only `traceparent` is followed, and the trace says so. A dial that fails is no span.

### Where a trace stops

Work is followed until it ends, to the window's end, or for three minutes after its last event. A lazy window fetches what that takes. `missing` names the process and the time if:

- a goroutine is still at work for the request, its job is still in a channel or a subscriber's backlog, or an `AfterFunc` or a context's deadline is still set;
- it ran a Redis script or a `ZADD`, which may have queued a record; or it is a call for no request that follows a script or a read of a sorted set;
- a call has no reply, and its caller has not given up;
- a proxy or a queue may have passed a message to a process that was not fetched or not recorded then;
- bytes went to an outside server in a protocol that is not decoded.

The goroutines and timers with which `net/http`, grpc-go and the common drivers keep connections do not count as work. A binary of 0.6 does not say whether a goroutine is idle or a timer stopped, so its unfinished work is followed and never listed. Nor does it show a mutex or a `context.AfterFunc`.

### Queues

A record that one recorded service gives to NATS or Redis, and another takes, joins their traces. Only an entry of a Redis stream has an id. Any other link rests on equal contents, which an unrecorded producer could have given too, and so is uncertain.
Where several equal records are under way at once, their consumers are only named. So are the calls that follow a read of several records from Redis, or several reads with no call between them. Only `trace` has these links.

Operations that share a write, as a pipeline's do, share its event. Whatever uses `crypto/tls` is shown plain, except in a binary of 0.5 or earlier. What a process decrypts long after it was read, or after a checkpoint, `find` lists as a `part`.

## Exports

Fields are read only from what parses completely:

- protobuf that grpc-go carried, by the names in its `.proto` file;
- a body, or a write to a socket, that is JSON;
- HTTP headers and trailers, gRPC metadata, a query, and a form with a `Content-Length`;
- a line of output that is all JSON or all `key=value` pairs. Its fields go with the write that ends it.

As in OpenTelemetry's conventions, a server's span is an error if its reply is a 5xx, or gRPC's `Unknown`, `DeadlineExceeded`, `Unimplemented`, `Internal`, `Unavailable` or `DataLoss`. A client's is also one for a 4xx, and for any gRPC status but OK. One that would not fit in a request is cut short, and has the attribute `reprise.truncated`.
