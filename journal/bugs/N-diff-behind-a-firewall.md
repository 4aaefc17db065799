# N: behind a firewall, `diff` calls every request of a rerun new

State: fixed

**How it showed.** With UDP to the companion ports blocked, a rerun with a delay of 1 µs had "450 new" messages to the outside. All were in the original too.
**Cause.** A client's sends count as tagged though no tag arrives. A rerun takes its server for an outside one, and `diff` compared only the sends with no tag.
**Fix.** It also compares a tagged send that names no peer, if that connection has no tags in the other run.
**Test.** `TestSendsWhoseTagsNeverArrivedAreComparedInBothRuns` in `internal/query/diff`
**Cost.** None.
