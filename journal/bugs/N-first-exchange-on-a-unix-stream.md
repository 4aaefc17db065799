# N-first-exchange-on-a-unix-stream: the first request and reply on a Unix stream have no tags

State: fixed

**How it showed.** Of 909 connections between recorded processes that carried one request each, none was linked, and `why` said "unknown".
**Cause.** A Unix socket's Hello is sent before `connect`, when the socket was not yet marked as dialled. The listener took it for an answer to no connection and dropped it, and the first write does not repeat it.
**Fix.** The socket is marked first (`live/dial.go`).
**Test.** `TestTheFirstExchangeOnAUnixStreamHasTags` in `test/conformance`
**Cost.** None.
**Checked.** First messages that carry a pipe or a connection, connections given to a child at either end or closed unused, and an outside client all got what stock Go did, and replayed. In a fleet, every exchange on a Unix stream was linked.
