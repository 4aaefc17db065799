# N: a second delay is not made if its message comes on a new connection

State: fixed

**How it showed.** With a request delayed, and also the reply to the call that its handler makes, the label said that the second was not delayed, since there was no such delivery. The reply did come. This is a sibling of [Q4](Q4-second-delay-dropped.md).
**Cause.** A message was known by its connection's number, and one that the model dials has a new number. Bytes from a sender that had left its log were never matched at all.
**Fix.** Each dial is paired with the recorded dial to that address at about that time, or else with the latest one that the rerun has not made. Plain bytes are matched by how many writes came before them on the connection. Either match is listed as assumed.
**Test.** `TestASecondDelayFindsItsMessageOnANewConnection` in `internal/rerun/simkernel`
**Cost.** 8 bytes of a rerun's memory for each recorded message. Reasoned.
