# QS9: a rival writer is taken for an audit

State: fixed

**Found by** an independent test of the fixes to reruns and scratch copies.

**How it showed.** Two methods ran the same `UPDATE` for the last seat, 0.3 s apart. Delaying the first cures the symptom live. The verdict is inconclusive, "The alarm never ran on the finished story", two of its remedies mislead, and `explain` finds no cause.

**Cause.** Since [the fix for audits](N-verdict-cures-by-outrunning-the-audit.md), `mayBeAudit` takes any later request of another method for one.

**Why it is open.** No change was tried. A write to the store does not tell the two apart, since an audit may store its result, and undoing that fix would bring back false cures.

**Test.** `TestKnownIssueALaterRivalThatWritesIsNoAudit`.

**Fix.** An experiment, and not the write. If the delayed request prints or replies other words once the later one goes first, a control delays that one as much. The symptom must come back, and the delayed request must say its recorded words again, though it is just as late.
The later request has then changed its outcome, which no audit does. The calls that it makes do not count, since an audit may warm a cache or a pool. `TestALaterRivalIsNoAuditIfItsGoingFirstChangesTheDelayedRequest` replaces the expected failure.
