# D3, K19: recorders that all come back empty seal without the hosts that have yet to rejoin

State: fixed

**How it showed.** In a fleet of one cluster, new time was sealed with one host of two for up to a minute.

**Cause.** Only the recorders remembered the roster, and an agent checked its place on it once a minute.

**Fix.** The recorders post who is present, and an agent that is not listed joins within a second. Each agent keeps those names on its disk, and the first to return to an emptied roster puts them all on it. If only brand-new hosts can reach the emptied recorders, nothing remembers the old ones.

**Test.** `TestEmptiedRecordersWaitForAHostThatHasYetToReturn` in `internal/host/agent`, `TestAnEmptiedRosterLearnsItsHostsFromTheFirstToReturn` in `internal/store/roster`, `TestARosterWithNoHostsIsAnnounced` in `internal/store/recorder`

**Cost.** Protocol: a join carries the names of the cluster's hosts (reasoned: about 20 kB a minute for each of 1,000 hosts).

**Checked.** The case passes. The notice of an empty roster had no test, and now has one that fails without it.
