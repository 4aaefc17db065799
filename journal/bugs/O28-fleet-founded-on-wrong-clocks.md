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
**A setting that steps the time** was designed, and not built. Recorders take up a config in turn, so the first to step would be outvoted and step back, having closed cuts in the future. To agree on it needs a new field in their exchanges.
**A way forward exists.** With every recorder stopped and its saved offset deleted, the fleet takes the wall clocks' time, as after an outage. In one run on real programs a fleet that was an hour slow did so under a running service, and went on sealing. [The manual](../../docs/storage.md#when-something-fails) has the steps.
**Left.** Nothing does that by itself, and a fleet that is ahead cannot step back, since that time is sealed. Nothing takes its time for the wall clock's.
**Test.** `TestKnownIssueAFleetKeepsTheWrongTimeOfItsFounding` in `internal/fleettime`
