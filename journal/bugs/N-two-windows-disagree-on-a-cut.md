# N: two windows that meet can disagree on which side of the cut an event is

State: open

**How it showed.** The simulation began to pull the next window for each event that a window had left to it. In seed 9000050 one clock jumps by 1.3 s, and its host is then cut off for 10 s with another.
Some events of that other host are raised past the end of one window. The window that begins there does not raise them, so it holds and replays them, but lists them as run-up. A window across the cut has them in their place.
**Cause.** Not proved. Each pull estimates the clocks' offsets afresh from the summaries that it reads, and raises stamps from the logs that it holds. Both differ between windows.
**Tried.** Nothing. To store the offsets with the seal, and cut by corrected clocks, would give every window the same answer; see [clock-bounds.md](../clock-bounds.md).
**Test.** `TestKnownIssueTwoWindowsDisagreeOnTheirCut` in `test/simulation`
