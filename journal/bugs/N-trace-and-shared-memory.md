# A trace takes others' jobs from shared memory for its own

State: open

A request puts a job in a list under a mutex and, if nobody is draining that list, starts a goroutine or a timer to do so. That one makes a call for each job that it finds, and exits.
All those calls are shown as the first request's. The same holds for a goroutine that takes jobs from a channel, acts on each, and keeps some for later: the later calls go to the job that it took last.

The runtime notes no mutex, since its fast path is inlined, and nearly every request takes those of the logger and of the pools. So the drainer looks exactly like a child that makes several calls.
A drainer that never exits is recognized, and its calls are listed as uncertain. A `traceparent` also corrects it.

Next: label each allocation with its request in a replay, and ask whose objects the goroutine's live frames point to when it makes the call.

`TestKnownIssueAShortLivedDrainerWorksForItsParent` is expected to fail.
