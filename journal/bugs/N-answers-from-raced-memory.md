# `state` and `rerun` used memory that a data race had changed

State: fixed

A segment that offloads replays exactly only if no data race takes effect. Two commands did not heed that.

- `state` showed the memory before a divergence with a warning, though the race was then known to have happened at some earlier event. In a segment that verified, it claimed the live memory, which a passing race could have made false.
- A rerun replays only as far as its change. So it began from raced memory if the divergence came later, or only at the next checkpoint, and gave a verdict.

## The fix

The log now marks the first event after a segment's first stretch began (`abi.FirstOffloaded`). Only a stretch's end had been logged, and its start was known only as a time.

`state` is `proved` up to that event. After it, it is refused if the segment diverges, and `unknown` if it does not.
A rerun verifies each marked segment to its end, once for each window. A process that diverges becomes an absent peer, so a verdict is `inconclusive` only if it needs that process.
An absent process is now replayed only up to its mark, since its peers keep what it sends from there on.

`TestADataRaceCostsOnlyTheMemoryOfItsOwnSegment` covers both commands.

## Why `unknown`, and not a proof

| Option | Why not |
|---|---|
| Log a digest of each stretch's stack | It finds more races, but not one whose effect is only in the heap, or in the serial thread. |
| Replay each stretch at its start too, and compare | Two reads with a write between them agree in both orders. |
| Find conflicts in the replay by page protection | It is a proof, since an execution with no conflict is the only one with that order of gates. But a stretch's objects share pages with the serial thread's, so each access of a hot loop would be single-stepped. Reasoned, not measured. |
