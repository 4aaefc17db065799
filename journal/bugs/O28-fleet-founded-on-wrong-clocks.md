# O28: a fleet keeps the wrong time of its founding

State: open

**Found by** a review of the limits that the documents admit.
**How it shows.** Three recorders start an hour slow, and are put right one by one. The fleet's time stays an hour behind.
**Cause.** The fleet's time follows the wall clocks by only 9 s a day, so that wrong ones change nothing.
**Tried.** Nothing in code. To the recorders this is the same as right clocks that all go wrong, and a step forward would then expire data early. Only an operator knows which it is, and there is no command to say so.
**Test.** `TestKnownIssueAFleetKeepsTheWrongTimeOfItsFounding` in `internal/fleettime`
