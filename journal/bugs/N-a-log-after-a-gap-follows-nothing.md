# A log that began after lacking events followed no cause

State: fixed

**Found by** `TestHarshStorm`, once. In a partial window on one machine, an effect was stored 23 ms before its cause, and was not marked.
**Cause.** Its process had taken an untagged reply before its host had enrolled, and its log began with a checkpoint just after that. Only a checkpoint in a run-up counted as a return from the outside.
**Fix.** In a partial window, so does any that follows lacking events of its own process. As for all that passes through an absent process, that takes no event past the window's end.
On measured clocks such an event is placed by the estimate. The mark `order_uncertain` does not yet count such a checkpoint as an input.
**Test.** `TestACheckpointAfterLackingEventsFollowsWhatTheyMayHaveRead` in `internal/pairing`.
