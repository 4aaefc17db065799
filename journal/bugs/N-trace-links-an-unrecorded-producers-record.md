# N: a trace links an unrecorded producer's record

State: fixed

**Found by** a review of the limits that the manual states.
**How it shows.** An unrecorded producer and a recorded one push equal bytes, and the window shows one of them being taken. Its consumer is in the recorded producer's trace, whichever it was.
**Cause.** Every recorded event is the same in both cases, and in the usual one with no other producer. A list's length shows a backlog, and not what is in it. Only a mark in the record could tell, and that would change the service's data.
**Fix.** The consumer is drawn in place, and is uncertain, with the basis `equal-bytes`. A stream's entries have ids, and stay certain.
**Test.** `TestOnlyAnIDProvesWhoProducedARecord`.
