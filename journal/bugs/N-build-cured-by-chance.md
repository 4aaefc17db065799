# N: an unfixed build could be called a cure by chance

State: fixed

**How it showed.** On loaded Larkspur, the old build kept one double booking in 2 of 5 restarts. The restart had left the rival's order within 1 ms of the notice.
**Cause.** Each start has fresh random seeds, and a verdict made one start of each build. If the control kept the incident and the other lost it, that was `cured`.
**Fix.** Each build is started twice. The second time, the old one must keep the incident with the rivals 2 ms further apart, and the new one must lack it with them 2 ms closer.
**Test.** `TestACureByABuildMustSurviveMovingTheRivalsBothWays` in `internal/query/verdict`
