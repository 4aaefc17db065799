# N-rerun-fails-where-tags-end: no rerun is possible after a connection has lost its tags

State: fixed

**How it showed.** Once a tagged connection had been made blocking, or had truncated a packet, every rerun that passed it ended in "the simulation cannot reproduce", even for a change to other processes.
**Cause.** What was read after the tags ended was queued from the start, ahead of the tagged writes that came before it.
**Fix.** Recorded writes with tags go ahead of those reads. A process that has left its log and gets that far on such a connection is still told nothing more, which is listed as unanswered.
**Test.** `TestARerunGetsPastAConnectionWhoseTagsEnded` in `test/conformance`
**Cost.** None.
