# TB12: a streamed symptom survives its cure

State: fixed

**Found by** a test of the clients, against the same delay made live.
**How it showed.** A confirmed `persists` for a rerun with no such text, and `explain` ruled timing out.
**Cause.** A stream of server-sent events was one symptom, dated at its first part, and a rerun inherits all that is dated before its change. All of a stream beyond 4 MB was dropped too, which gave a false `absent` (TB13).
**Fix.** A match is dated by the part in which it begins, and belongs to a story by its own record. A long body goes on in another message.
**Test.** `TestASymptomInAStreamIsOfItsOwnRecordAndTime`.
**Cost.** None.
