# N: one cluster's wrong wall clocks became the whole fleet's time

State: fixed

**How it showed.** Seed 3701303. One cluster of three had wall clocks 40 s ahead, and every recorder lost its power within a few seconds. From then on the whole fleet stamped 40 s ahead, so a window was not of the time that was asked for. It could as well have been an hour, and is put right at 9 s a day. Order held: with every stamp compared with its causes', however far from the truth, no window of that run had an effect before its cause.
**Cause.** Any majority founded the time on the median of its wall clocks. Here that was five of nine, and three of the five were the wrong cluster. The others adopted that time as they started. Also, a cluster that restarts alone guesses a time, from its last cut to 40 s after it, and recorders that started later adopted that guess.
**Fix.** In a fleet of several clusters, wall clocks that agree within 5 s are believed if they are a majority of all, or more than the largest cluster has, or if all recorders are heard. Otherwise the recorders wait while those that are down could decide the matter, and else take the earliest wall clock within 40 s after the last cut.
A recorder says that its time is a guess until such wall clocks agree with it, or a majority shares it. One that starts and hears only guesses takes the time of such wall clocks instead, and the cluster that guessed then steps to it. It adopts the guess if its own wall clock is like the guessers', or if nothing could outvote the guess. Between two clusters whose clocks disagree nothing says which is right, so the first to start still decides.
**Test.** `TestOneClustersWallClocksDoNotFoundTheFleetsTime`, `TestWallClocksThatAreNotDisputedFoundTheFleetsTime`, `TestRestartedClustersDoNotAdoptOneClustersGuess`, `TestAGuessThatCannotBeOutvotedIsAdopted` and `TestTheLastCutDecidesOnlyWhatNoWallClockCan` in `internal/fleettime`, and the seed in `TestTheFleetChanges`
**Cost.** Availability: if no recorder knows the time, some are down, the rest's wall clocks disagree in this way, recording waits until more are up or the clocks are corrected. So if two clusters of three restart with clocks that disagree, the second waits for the third, even if the first is right. Measured with two clusters of three, one an hour ahead, and a recorder down: all five waited, where 0.3.0's other cluster became ready. After 10 s a waiting recorder logs how many it hears, and how far apart their clocks are (`TestARecorderThatWaitsForTheTimeSaysWhy`). Protocol: one new field in the answer to `Clock`; a recorder of 0.4 neither sends nor heeds it. A guess that is outvoted leaves a hole, as any disagreement between clusters does.
**Checked.** `up` with 1 to 3 clusters of 1 or 3 recorders, and hosts' clocks up to an hour out, began at once. Recorders of two and three clusters were then restarted without their saved clocks, at once and after 42 s, with a recorder or a cluster down. A majority whose clocks were right, or 2 s apart, knew the time in 5.4 s. The wait under Cost was silent, and is now logged.
The guess was then tried in 243 simulated storms in which every machine lost its power, and the cluster with wrong clocks came up first. Sealing resumed in each that ran to its end. Eight were stopped because a partial window of that cluster alone, pulled before any other recorder was up, was stamped 30 s ahead. That is the guess itself: until another cluster answers, such a run cannot be told from one with right clocks and an outage that was 30 s longer. Refusing both would leave no recording of a cluster that restarts alone.
Nine real recorders were restarted without their saved clocks, one cluster first. With its clocks right, sealing resumed 11 s after the others started, and with them 25 s ahead, after 41 s. Stamps were then right to 10 ms, and an earlier window stayed sealed.
