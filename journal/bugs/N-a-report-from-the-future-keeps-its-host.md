# N: a dead host is never removed if its last report bore a time far ahead

State: fixed

**How it showed.** By reading, and then in the test below. A host whose clock was far ahead reported to a recorder and died. It was not removed after `remove_after`, so all later time stayed partial until that recorder restarted.
**Cause.** [A recent report prevents a removal](N-a-reporting-host-is-removed.md), and its age was taken from the agent's own clock.
**Fix.** A recorder dates a report no later than its own time.
**Test.** `TestAReportFromAClockThatIsAheadDoesNotOutliveItsHost` in `internal/store/catalog`
**Cost.** None.
