# N: a start notice holds up a service for 5 s for each recorder

State: fixed

**How it showed.** By reading. On a host that had left, a service could start 15 s late with three recorders that do not answer, and 35 s with seven.
**Cause.** It asked one recorder after another, each with its own time limits.
**Fix.** It asks all at once, and waits for the first that takes the notice, for 2 s in all. A recorder that is only slow stores the notice all the same.
**Test.** `TestSilentRecordersDoNotHoldUpAStartNotice` and `TestAServiceStartsThoughNoRecorderAnswers` in `internal/shim/live`
**Cost.** If every recorder takes over 2 s, the service runs for the rest of that time before its host is awaited. Each start on such a host makes one roster change at every recorder (reasoned).
