# N: with a faulty clock, an effect is stored before its cause and not marked

State: fixed

**In 0.6.** Marks and `concurrent` rest on watermarks, which follow chains of exchanges and assume nothing of a clock's rate. A host that is cut off widens them, and an unmeasured one removes them. See [clock-bounds.md](../clock-bounds.md). Test: `TestCausesThatNoTagCarriedBetweenMachines` in `internal/query/inspect`, `TestConcurrentIsSaidOnlyIfExchangesProveIt` there, and `TestWatermarksHoldWhateverTheClocksDo` in `internal/clockbounds`.

The rest of this page is as of 0.5.

**How it showed.** In staged logs, one host's stamps were a second ahead, and a cause passed to another host with no tag. The effect was stored first with no mark, and `why` said `concurrent`.
**Cause.** Time is sealed with stamps up to 5 s apart, but the marks and `why` allowed for 250 ms.
**Fix.** Where processes on several clocks have stamps that stand over 250 ms differently to their wall clocks, that difference is added to the uncertainty, up to 5 s. A host whose stamps and wall clock are wrong alike does not show that way. So each agent now says in its summaries how far its clock is from its recorders', if that is over 100 ms and more than the round trip. The window keeps the spread as `skew`, which is added to the uncertainty too. That covers a clock that jumps ahead, and then takes 1,000 s to give back each second.
**Tried.** It remains while the host's agent cannot know: it has heard no recorder since the fault, or its recorders are wrong alike too. Its logs and summaries are then those of a correct host whose events came that much later. Allowing 5 s always, as `why --uncertainty 5s` does, would mark nearly every event of an ordinary fleet, and allowing it whenever an agent is cut off would do so in every outage. Left to try: apply an error that is found afterwards to the time since the last good sample, which `pull` would have to look for beyond the window's end; and have recorders pass on how far they are from other clusters'.
**Test.** `TestAFaultyClockWidensTheDoubt` and `TestRandomExecutions` and `TestAHostWhoseAgentReportsItsClockAheadIsMarked` in `internal/query/inspect`, `TestAClockKnowsWhenItIsAhead` in `internal/fleettime`; for what remains, a test that was expected to fail in `internal/query/inspect`
**Cost.** Between machines, a wrong wall clock alone now gives more marks, and more answers of `unknown`, and marking decodes the logs once more. Format: a summary from a faulty clock has a new field, which [0.4 skips](N-new-summaries-stop-earlier-nodes.md).
**Checked.** In two time namespaces, with one cluster's clocks 700 ms ahead and with `clock` faults, 6,000 of 27,000 real steps were out of order, and each was marked. A review ran four hosts of one machine for 70 s, with wall clocks up to 2 s apart, a link of 150 ms, a `clock` fault, and 37 kills and pauses of agents and recorders. The window had no `skew`.
