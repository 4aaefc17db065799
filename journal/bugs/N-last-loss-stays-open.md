# N: a host that dies just after reporting a loss leaves time open for ever

State: fixed

**How it showed.** Seed 2000280. A host restarted, shipped a summary of what it had lost, and was never heard again. After its removal a second of its time was still open, and so was later time that had read from it.
**Cause.** A summary that promises no time counts only once a later one is stored, and none came.
**Fix.** Once the host is removed, the loss in such a summary counts. Its reports do not, since it may be on one disk only.
**Test.** `TestARemovedHostWhoseLastSummaryIsALossLeavesNothingOpen` in `internal/seal`
**Cost.** None.
**Checked.** The test fails without the fix.
