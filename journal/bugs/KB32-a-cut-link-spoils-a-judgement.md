# KB32, KB73: a cut link spoils a judgement, and time stays without its plan and its seal

State: partly fixed

**Found by** [the third run at full size](../where-the-time-goes.md#the-third-run).

**How it showed.** `open` of 20 minutes took 269 s. In another run, 55 s of calm time were listed as open for seven minutes.

**Cause.** A judgement that met a cut link was thrown away with its seals, and the wait before the next doubled. `open` ignored every stored plan if one group did not answer at its first look. That these caused what those runs showed is likely, and is not proved.

**Fix.** Judgements [wait for the link](../judging-in-trouble.md#through-cut-links), and so does `open` if that is cheaper than judging.

**Test.** `TestEpochsArePlannedWhileLinksKeepBeingCut` and `TestOpenWaitsOutAShortCutSoonerThanJudgeALongSpan` in `internal/store/catalog`.

**Cost.** With a group down and not yet fenced, a long `open` of a large fleet answers up to 30 s later. A recorder that waits keeps its judgement's memory, and makes no other.

**What is left.** One judgement in trouble still takes about a minute of a core or more, and no epoch is planned while a silent host awaits its fence (`TestKnownIssueNoEpochIsPlannedWhileASilentHostAwaitsItsFence`); [the rest](../judging-in-trouble.md#what-is-left).
