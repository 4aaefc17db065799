# N: a partial window can hold an effect before its cause

State: partly fixed

**How it showed.** Seed 1512437, one of 3,000 fresh wrong-clock seeds at f363082. One host's clock had stood still for about 40 s, and that host was cut off and fenced. A window that accepted its absence held an event 17 ms before one of its causes, with no mark. Sealed windows were right.
**Cause.** The cause passed through the absent host's processes, which were too far behind to follow the tags that they read. A tagged read was trusted to be after all its causes, even if the window lacked its writer. For the same reason, a corrected stamp was not passed on through an absent host.
**Fix.** An absent host is now treated as an outside peer. Processes that share a clock are ordered by it wherever a cause may have passed through that host. Any other read from it, and what follows on that read, is `order_uncertain` for 5 s, which is the most that two stamps differ.
**Tried.** Between machines the order itself can still be wrong, and is marked. Two runs, in which the absent host wrote to B just before or just after it read from A, leave A and B the same logs if their clocks' errors differ. Refusing the time after a tag that is far behind would refuse any read that a cut link delayed. Left to try: a process that cannot follow a tag could pass its time on in a second field of its own tags, for readers to follow only if it is near their clocks. Every process of its host would have to pass that field on, since the cause may take several steps there.
**Test.** `TestACauseThroughAnAbsentHostIsOrderedOrMarked` in `internal/inspect`; for what remains, `TestKnownIssueACauseThroughAnAbsentHostIsStoredOutOfOrder` there, and the seed in `TestKnownIssueAPartialWindowIsOutOfOrderThroughAHostThatIsBehind` in `test/simulation`
**Cost.** More events of a partial window are marked (reasoned).
**Checked.** The simulation had been changed to accept such an event if it is marked, which it was. But a cause is promised to be stored before its effect between any two recorded processes, so it refuses every misplaced event again, and the seed still fails. A real partial window of Larkspur passed `check` and replayed, and 60 answers of `why` had the same counts as with 0.3.
