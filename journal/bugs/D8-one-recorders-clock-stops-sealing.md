# D8: one recorder's clock jump stops sealing for a day

State: fixed

**How it showed.** The first recorder came back a day ahead. The roster was closed, and manifests were dated, a day ahead.

**Cause.** Everyone asked the first recorder for the time, and a recorder never stepped back.

**Fix.** The time is the median of the recorders, and one that is stored needs a quorum. A recorder steps to a majority that is far from it. An agent takes a long step forward only on the word of a majority.

**Test.** `TestOneWildRecorderNeverSetsTheTime` in `internal/store/client`, `TestAWrongClockGivesWayOnlyToAMajority` in `internal/fleettime`

**Cost.** Three calls for a reading of the time, in place of one, and one such reading for each join (reasoned).

**Checked.** The case passes. In a fleet of two clusters, killing one's recorders and pausing the other's for 22 s left all time sealed.
