# SD2: a proxy went on using a server that had failed its health check

State: fixed

**Found by.** A test that held verdicts against the same change made live.
**How it showed.** A delay made a server answer HAProxy's checks with 503. Live, the next request failed. The rerun passed it on, and confirmed `absent`.
**Cause.** The checks counted as an outside client's requests, whose replies have no effect.
**Fix.** Behind a proxy or a translated address, an outside `GET`, `HEAD`, `OPTIONS` or gRPC health call that repeats, or is named like a check, may be one. If it gets another class of status, or comes later than a checker waits, that is a guess for whatever the service is sent afterwards.
**Test.** `TestACheckOfHealthThatIsAnsweredOtherwiseIsAGuess`
**Cost.** Such a verdict is inconclusive. Only a verdict lists this guess, and a rerun with no `--symptom` does not.
