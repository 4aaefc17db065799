# Q1: everything in a streamed HTTP body is attributed to the stream's first event

State: fixed

**How it showed.** `find` showed an etcd key replicated 10.4 s before the client sent it, and `why` put the write after its own replication.
**Cause.** Only a message's head is an event, and every part of its body was added to that.
**Fix.** A replay reports each part with its place among the events. A part that may depend on anything since the head is listed at the socket's next write, or its latest read (`inspect/assembler.go`). Splitting every body would cut ordinary chunked messages from their links. So one that ends within 250 ms, or that much of one with a fixed length, stays at its head, and `ended_at` says until when it was passing. A search [takes it apart again](N-body-listed-before-its-text-was-sent.md) where the order needs that.
**Test.** `TestSearchesSeeAllThatWasSaid` in `internal/instrument`; `TestOnlyABodyThatEndsSoonIsOneMessage` and `TestAStreamIsSearchedWhereverItBegan` in `internal/query/inspect`
**Cost.** Nothing in the log. The tape's record of a part changes. Under `--mask`, a stream's parts are withheld (reasoned).
**Checked.** Its test fails without the fix. Server-sent events through a proxy, and a gRPC trailer that came a second after its reply, are listed where they passed.
