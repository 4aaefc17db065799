# TB15: a far region's new NATS message arrived as soon as a near one's

State: fixed

**Found by.** A test of verdicts across regions.
**How it showed.** A late message from 90 ms away took 0.3 ms, so it stayed ahead of a cancellation that overtook it live. The verdict was `absent`, confirmed.
**Cause.** A new message took the latency of its subject's nearest publication in time, whoever had made that.
**Fix.** It takes its own publisher's, or else its cluster's. Another cluster's is a guess.
**Test.** `TestANewMessageIsAsSlowAsItsOwnClustersOrAGuess`
**Cost.** None where the publisher's cluster has published that subject in the window.
