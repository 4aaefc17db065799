# N: a partial window can hold an effect before its cause

State: open

**How it showed.** Seed 1512437, one of 3,000 fresh wrong-clock seeds at f363082. One host's clock had stood still for about 40 s, and that host was cut off and fenced. A window that accepted its absence held an event 17 ms before one of its causes. Sealed windows were right.
**Cause.** Not confirmed. By the seed's story, the cause passed through the absent host's processes, which were too far behind to follow the tags that they read. That host had stored nothing that could say so.
**Tried.** Nothing yet. Next: stage it in `internal/seal`. A read of a tag that is far behind could be reported, and then block even a partial window.
**Test.** `TestKnownIssueAPartialWindowIsOutOfOrderThroughAHostThatIsBehind` in `test/simulation`
**Cost.** None.
