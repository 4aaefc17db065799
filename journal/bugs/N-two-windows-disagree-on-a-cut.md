# N: two windows that meet can disagree on which side of the cut an event is

State: fixed

**How it showed.** The simulation began to pull the next window for each event that a window had left to it. In seed 9000050 one clock jumps by 1.3 s, and its host is then cut off for 10 s with another.
Some events of that other host are raised past the end of one window. The window that begins there does not raise them, so it holds and replays them, but lists them as run-up. A window across the cut has them in their place.
**Cause.** The first window has a gap, and the second has none. A window treats all tagged traffic of a process with a gap as passing outside the record, and so orders it by the clocks, which the jump has misplaced.
Of the seven pulls that pair one such event, the three with a gap raise it by 0.4 s, and the others do not. Differing estimates of the offsets were a wrong guess: both windows have the same.
**Tried at first.** Ignoring gaps when stamps are raised. The two windows then agree, but a cause that passed through an absent host is stored after its effect, so that was undone.
Any rule that uses a window's own gaps can differ for its neighbour. The raises near a cut would have to be stored with the seal.
**Fix.** A raise that passes through an absent process takes no event past a window's end. And a read passes through a peer only from that peer's first gap on, so a later gap raises nothing across the start; see [closing-cuts.md](../closing-cuts.md).
**Test.** `TestAnAbsentProcessTakesNoEventPastTheCut` and `TestAGapBringsNoEventIntoAWindow` in `internal/query/inspect`; seed 9000050 of `TestCausesPassThroughTheOutside` in `test/simulation`
