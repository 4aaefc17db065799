# N: with a long `fence_after`, a pin loses the summaries that close its cut

State: fixed

**Found by** reading the fixes of 0.9. It was not staged on real programs.

**How it showed.** A host is silent through a pin and for over 17 minutes more, and is not fenced. Other groups delete their summaries of the end of that silence, which a pull needs.

**Cause.** A group learns of other groups' silences only from the rosters, which show fenced hosts alone.

**Fix.** In a fleet of several groups, a pin keeps at least `fence_after` and two minutes after its end.

**Test.** `TestAPinKeepsTheEndOfASilenceThatIsShorterThanFenceAfter` in `internal/store/recorder`.

**Cost.** With a `fence_after` of over 15 minutes, pins keep more than `pin_limit` counts.
