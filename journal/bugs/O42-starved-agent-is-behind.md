# O42: a starved agent that returns to a full host folder seals nothing for minutes

State: fixed

This is not a bug, and nothing was changed.

**Found by** a review of [the journal](../membership.md), where three runs on a very busy machine sealed nothing in 62 s.

**Evidence.** Five busy services filled a folder of 256 MB while their agent was down. It was started again, and let run for only 20 ms of each 500.
For the 90 s that this lasted, time stayed open. The agent kept freeing room in the folder, and in a second run of 60 s its spool stayed under 10 MB, so it was shipping all that it read.
It was then left to run. Within 7 s its promise was 5 s old, and within 16 s new time was sealed. The time in which the rings were full was broken, and the time before that was sealed.

**Cause.** A flush promises its time only once it has read every ring as far as it stood when the flush began. That work is bounded by the folder's size, whatever the services write meanwhile, so the delay is that size over the agent's speed.
An agent that has less CPU than its services need is overloaded, and is meant to leave time unsealed.

**Test.** None, since there is no change.
