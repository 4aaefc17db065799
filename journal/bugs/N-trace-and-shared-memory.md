# A trace takes others' jobs from shared memory for its own

State: fixed

A request puts a job in a list under a mutex and, if nobody is draining that list, starts a goroutine or a timer to do so. That one makes a call for each job that it finds, and exits.
All those calls are shown as the first request's. The same holds for a goroutine that takes jobs from a channel, acts on each, and keeps some for later: the later calls go to the job that it took last.

The runtime notes no mutex, since its fast path is inlined, and nearly every request takes those of the logger and of the pools. So the drainer looks exactly like a child that makes several calls.
A drainer that never exits is recognized, and its calls are listed as uncertain. A `traceparent` also corrects it.

A call is now checked against what it carries (`trace/identifiers.go`). If it has an identifier that only another recent request of the same route brought, and that request has made no such call, it is uncertain in both traces.
The `drainer` requests of `TestTracesEqualTheServicesOwnLogs` cover that. A call with no such identifier is still misjudged, and so is a request's second job when its first was traced.

A note for each `Mutex.Lock` was designed and not built. It would cost every live service an inlined call, could not be logged at the messages level, and would miss a request that flushes the batch itself.

**Fix.** No rule can tell such a drainer from a child, so neither's calls are certain any more. Each is drawn in place and marked, and the other requests' traces name it as a call that may be theirs. See [trace-evidence.md](../trace-evidence.md).

**Test.** `TestOnlyAHandlersOwnCallsAreProved`, `TestCertainSpansAreProvedAndNoCallIsLeftOutSilently`.
