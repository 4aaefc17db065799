# TB1: a failover to a quiet region takes no time

State: fixed

**Found by** a test of reruns across clusters, against the same delay made live.
**How it showed.** A confirmed `absent`. Live, the standby's round trip of 180 ms passed a timeout of 150.
**Cause.** With no recorded message between two clusters, one took 0.15 ms, and no guess was listed.
**Fix.** That is a guess.
**Test.** `TestALatencyThatTheRecordingDoesNotShowIsAGuess`.
**Cost.** Such a rerun is inconclusive. The agents' clock exchanges could give the distance, and were not tried.
