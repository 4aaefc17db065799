# KB74: a trace doubts more calls on an opened window

State: fixed

**Found by** a run of CI, after which its test had been made to avoid such stories (KB83).
**How it showed.** If a checkpoint divided another request of the same process, `trace` listed that request's calls as possibly the traced one's. A pulled window ruled them out.
**Cause.** A trace read only the segments of its own spans, and a small pulled window is read whole.
**Fix.** A span that is within 5 s of the start of what has been read, or beside a request that began earlier, asks for the segment before. The weakened test is restored.
Two tries failed. The first asked only if the window had that segment, which an opened one does not. The second asked only for doubted calls, and 1 run in 4 still differed: a call that carries an earlier request's id is taken from the traced one, and that too needs the earlier segment. An id that came over 5 s before still made a difference, so a small opened window now has the traced processes read throughout, as a pulled one does. In a large one both read only what the trace asks for.
**Test.** `TestATraceDoubtsTheSameCallsWhereACheckpointDividesAnotherRequest`, and `TestAnOpenedWindowAnswersAsAPulledOne`.
**Cost.** About one span in twelve replays one more epoch of its process, at the default of 60 s.
