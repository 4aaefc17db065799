# N: with a faulty clock, an effect is stored before its cause and not marked

State: partly fixed

**How it showed.** In staged logs, one host's stamps were a second ahead, and a cause passed to another host with no tag. The effect was stored first with no mark, and `why` said `concurrent`.
**Cause.** Time is sealed with stamps up to 5 s apart, but the marks and `why` allowed for 250 ms.
**Fix.** Where processes on several clocks have stamps that stand over 250 ms differently to their wall clocks, that difference is added to the uncertainty, up to 5 s.
**Tried.** A host whose stamps and wall clock are wrong alike, and that exchanges no tags with the other, is still not marked beyond 250 ms. Its log is that of a correct host whose events came that much later. Allowing 5 s always, as `why --uncertainty 5s` does, would mark nearly every event of an ordinary fleet. Left to try: have each agent put in its summaries how far it and its cluster may be from the fleet's time.
**Test.** `TestAFaultyClockWidensTheDoubt` and `TestRandomExecutions` in `internal/inspect`; for what remains, `TestKnownIssueAHostWhoseClocksAreWrongAlikeIsNotMarked` there
**Cost.** Between machines, a wrong wall clock alone now gives more marks, and more answers of `unknown`, and marking decodes the logs once more (reasoned).
**Checked.** In two time namespaces, with one cluster's clocks 700 ms ahead and with `clock` faults, 6,000 of 27,000 real steps were out of order, and each was marked.
