# N: one cluster's wrong wall clocks became the whole fleet's time

State: partly fixed

**How it showed.** Seed 3701303. One cluster of three had wall clocks 40 s ahead, and every recorder lost its power within a few seconds. From then on the whole fleet stamped 40 s ahead, so a window was not of the time that was asked for. It could as well have been an hour, and is put right at 9 s a day. Order held: with every stamp compared with its causes', however far from the truth, no window of that run had an effect before its cause.
**Cause.** Any majority founded the time on the median of its wall clocks. Here that was five of nine, and three of the five were the wrong cluster. The others adopted that time as they started.
**Fix.** In a fleet of several clusters, the median is believed only if all recorders are heard, or it is within 5 s of the wall clocks of a majority of all, or of more recorders than the largest cluster has. Otherwise the earliest wall clock within 40 s after the last cut is taken, and failing that the recorders wait.
**Tried.** Nothing yet for what remains. A cluster that restarts alone still guesses a time, from its last cut to 40 s after it. If no other recorder knows the time either, they adopt the guess as they start: at most 40 s ahead, or behind by as long as the outage. To try: `ReadClock` says that a time is a guess until a majority has shared it, and a starting recorder treats a guess as it does a wall clock.
**Test.** `TestOneClustersWallClocksDoNotFoundTheFleetsTime` and `TestWallClocksThatAreNotDisputedFoundTheFleetsTime` in `internal/fleettime`, and the seed in `TestTheFleetChanges`. For what remains, `TestKnownIssueRestartedClustersAdoptOneClustersGuess` in `internal/fleettime`
**Cost.** Availability: if no recorder knows the time, some are down, the rest's wall clocks disagree in this way and there is no recent cut, recording waits until more are up or the clocks are corrected. Measured with two clusters of three, one an hour ahead, and a recorder down: all five waited, where 0.3.0's other cluster became ready. After 10 s a waiting recorder logs how many it hears, and how far apart their clocks are (`TestARecorderThatWaitsForTheTimeSaysWhy`).
**Checked.** `up` with 1 to 3 clusters of 1 or 3 recorders, and hosts' clocks up to an hour out, began at once. Recorders of two and three clusters were then restarted without their saved clocks, at once and after 42 s, with a recorder or a cluster down. A majority whose clocks were right, or 2 s apart, knew the time in 5.4 s. The wait under Cost was silent, and is now logged.
