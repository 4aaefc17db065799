# N: a connection that was accepted before the agent was ready never got tags

State: fixed

**Found by** seeking why `link cut` said in a storm that it spared a connection.
**How it showed.** A server that starts before its agent accepts a connection. For as long as that lasts, its messages have no tags, so faults and cut links spare them.
**Cause.** An accepted socket gets its flow only if the process has a channel, and it has none until it has a ring. A client that starts early was not affected, since it keeps looking for its server's entry.
**Fix.** Those sockets get their flows as the ring is made. Their bytes have been counted all along.
**Test.** `TestAConnectionFromBeforeTheAgentGetsTags` in `test/conformance`, which waited for ever without the fix.
