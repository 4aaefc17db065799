# N: a host whose agent runs but cannot ship is removed as silent

State: fixed

**How it showed.** By reading, and then in the test below: the recorders removed a fenced host that was reporting to them, so later time would be sealed without it. With the default settings this is rare, since such an agent joins again after each fence, and a join counts as being heard. It takes a `remove_after` that is not above `fence_after`, or joins that fail.
**Cause.** Only summaries and joins counted. `hosts remove` already heeded an agent's reports, but `remove_after` did not.
**Fix.** A host is not removed while any recorder has a report from its agent that is newer than `remove_after`. Reports name no machine, so this does not protect one of two machines that run under one name.
**Test.** `TestAHostWhoseAgentReportsIsNotRemovedAsSilent` in `internal/store/catalog`
**Cost.** Time stays partial for as long as such an agent runs. A recorder asks the others once in each turn in which a removal is due (reasoned).
**Checked.** The change only withholds removals, so it seals nothing. It withheld one for good [if the last report was dated far ahead](N-a-report-from-the-future-keeps-its-host.md).
