# O56: a neighbour or a flood can cost checkpoints, tags and connections

State: open

**Found by** a review of the limits that the documents admitted.

**How it shows.** A service can take the name of a neighbour's file first, or occupy the agent's eight allocators. A flood of a service's UDP port drops tags, and one through an agent's own gateway displaces its new connections to a recorder.

**Cause.** Services share their folders and one queue. A flood cannot be told from honest traffic before it has been read.

**Tried.** A goroutine for each connection, in place of the eight allocators. The first test below then passed. But with 100 callers that each sent a socket which lingers for 3 s, the allocator's process went from 6 threads to 40; the prototype waited 20 ms before each read, so that it was the last to close. Nothing bounds that, and Go ends a process at 10,000 threads, which would cost every service its agent. So it was dropped.

**Why it is open.** A queue for each user needs the agent to accept every connection, and to close those that it refuses. A caller can make such a close wait for ever, with a lingering socket, so that would trade a bounded pool for unbounded threads. A socket and a folder for each user avoid that, but change the layout that services already built rely on. Either way the neighbour could break the same time with [a hole of its own](O49-any-local-user-can-make-a-hole.md). Only a firewall stops a flood. The queue, socket and folder for each user were only reasoned about.

**Test.** `TestKnownIssueIdleCallersHoldUpANeighboursAllocation` in `internal/host/hostdir`; `TestKnownIssueAFloodThroughOneGatewayDisplacesANewConnection` in `internal/connlimit`.
