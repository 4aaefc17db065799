# N: a partial window can hold an effect before its cause

State: fixed

**In 0.6.** What passed through an absent host is ordered by the measured clocks of the hosts at its two ends, so the absent host's clock no longer matters. See [clock-bounds.md](../clock-bounds.md). Test: `TestCausesThatNoTagCarriedBetweenMachines` in `internal/query/inspect`.

The rest of this page is as of 0.5.

**How it showed.** Seed 1512437, one of 3,000 fresh wrong-clock seeds at f363082. One host's clock had stood still for about 40 s, and that host was cut off and fenced. A window that accepted its absence held an event 17 ms before one of its causes, with no mark. Sealed windows were right.
**Cause.** The cause passed through the absent host's processes, which were too far behind to follow the tags that they read. So their own tags did not carry its time on.
**Fix.** A process that cannot follow a time now sends it before each of its tags for 10 s, with its age (`tag.Relay`). A reader follows it if it was near the reader's clock when it was first heard, and otherwise passes it on too. So the cause is ordered over any number of steps on the slow host, and a clock that is far ahead still moves no other. The seed failed just before this change and passed just after it, with the simulation's check unchanged; other changes have since given it another run. An absent host is also treated as an outside peer: processes that share a clock are ordered by it, and any other read from that host is `order_uncertain` for 5 s.
**Tried.** The order can still be wrong, and is marked, if the relayed time does not arrive: the network loses it, a process on the way was built by 0.4, or a second faulty clock gives a later time, which takes its place. A process cannot tell that a message is lost unless its reads wait for one, and the logs of the hosts that are present are then the same whether the absent host wrote just before or just after it read. Left to try, for two faulty clocks only: hold several times.
**Test.** `TestATimeThatIsTooFarAheadToFollowIsPassedOn` in `internal/shim/live`, `TestATimeFromAClockThatIsAheadIsNeverFollowedAndSoonDropped` in `internal/shim/tag`, the seed in `TestAHostGoesAstray` in `test/simulation`, `TestACauseThroughAnAbsentHostIsOrderedOrMarked` in `internal/query/inspect`; for what remains, a test that was expected to fail there
**Cost.** For 10 s after a tag from the far future, the processes that hear of it send a second message of 30 bytes with each tag. 0.4 ignores that message. More events of a partial window are marked. All reasoned.
**Checked.** A review read the relay and its tests, and found nothing. It ran no real host that was far behind.
