# N: a cut-off cluster that restarts 100 s ahead delays sealing by 108 s

State: fixed

**How it showed.** One site was cut off, and restarted with its wall clocks 100 s ahead. Nothing was sealed for 108 s after the link healed, where a minute and an epoch are promised.
**Cause.** A cut-off cluster believed wall clocks up to 2 minutes beyond its last cut. All time up to the last cut that it then published is a hole ([S3](S3-clusters-that-disagree.md)).
**Fix.** It believes them up to 40 s, and otherwise waits for the link.
**Test.** `TestACutOffClusterDoesNotGuessATimeFarFromItsLastCut` in `internal/fleettime`; `TestKnownFaultSiteCorrected` in `test/promises`
**Cost.** Availability: a cluster whose recorders' machines were all off for 40 s to 2 minutes, and which is cut off when they return, now records nothing until the link heals (reasoned).
