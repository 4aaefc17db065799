# O28: a fleet keeps the wrong time of its founding

State: partly fixed

**Found by** a review of the limits that the documents admit.
**How it shows.** Three recorders start an hour slow, and are put right one by one. The fleet's time stays an hour behind.
**Cause.** The fleet's time follows the wall clocks by only 9 s a day, so that wrong ones change nothing.
**Tried.** Nothing in code. To the recorders this is the same as right clocks that all go wrong, and a step forward would then expire data early. Only an operator knows which it is, and there is no command to say so.
**Fix.** While the fleet's time is 10 s or more from the command's clock, `pull`, `history` and `pin add` refuse a time that may have been read from a wall clock, and give the offset and the converted time: `TestAWallClockTimeIsRefusedWhileTheFleetsIsFarOff` in `internal/cli`.
A `--from` or `--to` with microseconds is taken as the fleet's, with the offset on stderr. To refuse those too would break the pasting of what `windows` prints, in every fleet that has leapt ahead.
The first version went by today's offset alone, and so refused rightly recorded time on recorders whose clocks had gone wrong since; `test/releases` caught that. The offset is now read from the services' logs of the time that is asked for.
**Alerts.** The receiver adds the present offset to an alert's time, and names, displaces and expires pins by the result: `TestAnAlertIsPinnedInTheFleetsTime` in `internal/alerts`.
**Left.** The fleet's time stays wrong. Nothing takes it for the wall clock's.
**Test.** `TestKnownIssueAFleetKeepsTheWrongTimeOfItsFounding` in `internal/fleettime`
