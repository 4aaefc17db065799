# N: a rerun crashed a bystander on an answer that it lacked

State: fixed

**How it showed.** In DeathStarBench's hotelReservation, one late reservation made the profile service ask its cache something that the recording lacked. The rerun stayed silent, the client timed out, and the service panicked.
**Cause.** Silence is an answer too. The real cache would have replied.
**Fix.** A client closes its connection as it gives up, before it returns the error. The process is stopped at that close. The report and the window's label name it, and every process whose message it leaves unread gets a guess.
**Rejected.** Stopping at the request itself: the process's other requests, which often decide `observed`, would be lost although the client might have waited to the end.
**Limit.** A client that gives up and keeps its connection, as one of HTTP/2 does, still sees its timeout. So do the system calls that the model fails. All of those follow a guess, so no verdict rests on them.
**Test.** `TestAProcessThatLacksAnAnswerIsStoppedAndGetsNoError`.
