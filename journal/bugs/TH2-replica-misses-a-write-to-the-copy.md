# TH2: a replica did not see a new write to the copy

State: fixed

**Found by** a test of verdicts against the same delay made live.
**How it showed.** After a timeout a service wrote a key to Redis's primary, which had a copy, and read it from a replica, which gave its recorded answer. The rerun confirmed `absent`.
**Cause.** Recorded answers were held only against the requests to servers with no copy.
**Fix.** They are held against those that the copy took, too. For MySQL, and behind TLS, requests are not decoded there. So after any write that has moved, the answers of another server with the same framing are guesses.
**Test.** `TestAReplicaMayHaveAWriteThatOnlyTheCopyTook`.
**Cost.** A second server of such a kind needs a copy too, though it may be no replica.
