# SD15: a guess did not follow a stream that was older than the log

State: fixed

**Found by.** A test that held verdicts against the same change made live.
**How it showed.** A watcher raised the symptom from a guessed answer, and the verdict was `persists`, with "No guess bears on that".
**Cause.** A guess spread to a client only by a call whose opening the log had.
**Fix.** It spreads by every later read or delivery, in either run, and by each gRPC stream or stream of events that is seen at all, since a log does not show one to end well.
**Test.** `TestAGuessReachesWhoeverReadsFromTheGuesserOrStillWaitsTo`
**Cost.** Guesses reach the clients of streams. A stream with no message in the whole log is still not seen.
