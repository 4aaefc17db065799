# A history that widened listed some events twice

State: fixed

**Symptom.** In the production profile, one cold `history` listed 146 events with 135 distinct ids. A `booked` line came twice, a millisecond apart, which reads as two bookings.

**Cause.** Each wider window corrects its stamps anew. The search kept each find with the stamp of the window that it was found in. A segment that the narrower window had cut was searched again,
and copies were merged only if their stamps were equal. Finds that were not repeated kept a time that the final window did not give them.

**Fix.** A segment that is searched again replaces its earlier finds, and every find takes its stamp from the final window. `TestAWidenedHistoryHasEachEventOnceAtItsFinalTime` checks both.
