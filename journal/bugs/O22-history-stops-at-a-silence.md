# O22: `history` stopped at a silence

State: partly fixed

**Found by** a reading of the limits that the documents admit.
**How it showed.** An order was retried 6 s later. `history --gap 500ms` listed the first request only, with nothing under `unfinished`.
**Cause.** Both the hosts' scan and the replay took a silence of `--gap` for the story's end.
**Fix.** The hosts scan all of `--within` in full, since a late mention may be encoded, and the window reaches to every hit. Each [says what it did not cover](../silent-hosts.md). That is replayed, if the time has at most 5 million events and no gap. A given window is searched throughout, up to the same size.
**What is left.** In any other case `unfinished` names the time, and the hosts that did not cover it, and that is replayed only with `--thorough`. The [silent-host rule](../silent-hosts.md) does not end this: it finds every message that has one end on another host, but not text that is only in a silent host's output or outside traffic. Within the story's time, a silent host's processes are replayed if the cores can afford them and their senders, and at most 100 are silent.
**Tried.** With no bound the same code replays it all, and the test below passes. But a number among gRPC services, or one dead host, would then replay 20 minutes of the fleet: eight minutes on 168 cores at full scale. `rerun` would fetch all of that too, with gaps that are no part of the story.
**Test.** `TestWholeLazyAndCachelessWindowsGiveTheSameAnswers` in `test/verdicts`, `TestAStoryResumesAfterAnySilence`, `TestWhatIsTooMuchToReplayBeyondASilenceIsNamed`, `TestAHistoryGoesOnPastASilenceOrSaysWhereItStopped`, `TestASilentHostsProcessesAreReplayedIfTheCoresCanAffordThat`. Open: `TestKnownIssueALostCacheBeyondASilenceIsNotReplayed`.
**Cost.** By default the hosts scan 20 minutes in full, and not about 12 s. At [87 µs a delivery](../lazy-windows.md#what-the-hosts-scan), that is 8 s of an idle core for each process of 75 deliveries a second; it was not measured again. A text that recurs gives a longer lazy window. A shorter `--within` cuts both.
