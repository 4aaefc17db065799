# N: a host that returns from a farewell is fenced as it joins

State: fixed

**How it showed.** Seed 2703583, of a changing fleet. A host said farewell, restarted, and joined 12 s later. The recorders fenced it in that same instant, so its absence was partial, and not a hole that names it. It takes a `fence_after` below 15 s. Nothing was wrongly sealed.
**Cause.** A host that has said farewell is not fenced, but that ended as its next incarnation joined. Until its first summary came, its silence was counted from the farewell.
**Fix.** After a farewell, silence is counted from the first join that follows it. So a machine that keeps restarting is still fenced.
**Test.** `TestAHostIsNotFencedAsItReturnsFromAFarewell` in `internal/store/publisher`, and the seed in `TestTheFleetChanges`
**Cost.** If such a host joins and then ships nothing, time is open for up to 15 s longer before it is partial (reasoned).
**Checked.** The first test fails without the fix.
