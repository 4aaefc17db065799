# N: a paused process moves its machine's events up to 5 s later

State: fixed

**How it showed.** In a mild storm (seed 492840264), five processes' events of five seconds were all stored at one instant, and some in the window after their own. No release had this.
**Cause.** A process was paused after it had read the clock, and so stamped that event ten seconds later, after its agent's promises. [The order by a shared clock](N-order-through-an-outside-peer.md) took the old reading for the event's time, and raised all that came from outside during the pause.
**Fix.** An event whose stamp has gained over 10 ms on its reading is taken to be that much later, but no later than the process's next reading. So a step of the clock, or a peer's tag, changes nothing.
**Test.** `TestAnEventStampedAfterAPauseDoesNotRaiseWhatHappenedMeanwhile` in `internal/pairing`. The storm's window was pulled again, and had its events in place.
**Cost.** If the pause came between a write and its stamp, an effect of that write through the outside can be stored before it, as for any call that is in progress. Reasoned.
**Checked.** By reading, and by running a staged log. A peer's tag [did change the order](N-a-tags-lift-is-taken-for-a-pause.md), which is fixed.
