# KB33: a starved service took three times its stock build's memory

State: fixed

**Found by** the Kubernetes test, in which one was killed at its limit.

**How it showed.** With few goroutines, its live heap stayed at 20 MB. The heap profile was of gRPC frames that waited for their connection's writer.

**Cause.** That writer never blocks under a backlog, so it had 0.3 ms in every eight slices, where stock Go gives it 10 ms. The collector's marker had as little.

**Fix.** While 32 goroutines wait, a writer has turns of up to 10 ms in the front lane, and the marker one slice in three. [The measurements](../starved-memory.md) put the peak at or below stock Go's, and what lasts at about half.

**Test.** `TestLanes` in `internal/instrument`: 19,079 of 20,000 frames waited before, and it allows 5,000. No test holds the marker's share, which only timing could show.

**Cost.** Under a backlog, a request can wait for such a turn, as on one thread of stock Go.
