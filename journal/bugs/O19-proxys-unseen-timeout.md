# O19: a proxy's timeout that the recording does not show

State: fixed

**Who found it.** A review of the journal.
**How it shows.** nginx gives up after 0.7 s, and its client after 1.5 s. With a delay of 2.2 s the rerun has the client time out and try again. Live it gets 504, and does not. The verdict names the premise, and is false.
**Cause.** A recording in which nothing waits is the same for every timeout.
**Tried.** On paper, a control with the shortest timeout that the recording allows, as [the queue has](H8-proxy-held-a-stream-and-had-no-queue.md). That is about the longest recorded wait, so it fails every delayed request, and no delay behind a proxy could be said to cause anything. `TestADelayCrossesAProxyBothWays` rightly demands `caused` of the same recording with nginx's default timeout. Only the proxy's configuration tells the two apart, and a window does not hold it.
**Test.** `TestKnownIssueAProxysUnseenTimeoutIsAGuess` in `test/verdicts`

**Later, by [making a guess of every premise](../premises.md).** A wait is a guess once it is longer than any that the recording has for that route, unless the scratch file declares the timeout. `TestAVerdictHoldsWhateverAProxyHides` replaces the expected failure.
