# N: `races` calls every race unsure, though one clock rules out a cause

State: fixed

**How it showed.** All 41 races of one of Larkspur's shipments were marked unsure, the true one too.
**Cause.** [The check](N-races-says-more-than-it-knows.md) allowed 250 ms between any two processes' stamps. Those of one machine read one monotonic clock.
**Fix.** A race is sure if that clock puts the first delivery after the second's send, or after all that the send's recorded past had learned from outside. Other races are judged as before, and so is `why`. Clones of one machine are told apart [as they are for the stored order](N-order-through-an-outside-peer.md), and with the same limit.
**Test.** `TestARaceIsSureIfOneClockRulesOutTheOutside` in `internal/query/inspect`. For two shipments, 5 races of 86 are unsure, where all were.
**Cost.** None.
**Checked.** The test now has a clone whose wall clock was set, and that race stays unsure.
