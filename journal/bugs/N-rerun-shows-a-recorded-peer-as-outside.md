# A rerun's window showed a recorded peer as `outside`

State: fixed

**Found by** a reading of the limits that the documents admit.
**How it showed.** A connection that had no tags, and was paired in the recording, had the peer `outside` in a rerun.
**Cause.** A rerun's window drops all pairs, since it may play each end from the recording.
**Fix.** It keeps them as doubts, so the peer is `unknown`, with no link.
Doubts on single messages go by event numbers, which a rerun changes, so they are found afresh in its logs. The copy of a duplicated datagram names its sender.
**Test.** `TestARerunsWindowDoesNotCallAPairedPeerOutside` and the two after it in `internal/query/inspect`; `TestTheCopyOfADatagramNamesItsSender`
**Cost.** A few bytes for each such connection or message. A rerun that has untagged datagrams or requests pairs its logs, as a pull does.
