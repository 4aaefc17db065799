# N: a story's cure is inconclusive, since its control calls a process that was left out

State: fixed

**Found by** a rehearsal of the main job, with 600 processes.
**How it showed.** Half of eight cures gave "the symptom goes with a delay of only 1µs". That delay, asked for by itself, kept the symptom, but only after its scope had grown from 32 processes to 70.
**Cause.** Only the real run's calls widened a scope. A cure spares the rival's later calls, and the control makes them. With other requests held back they went to another replica, which did not run, so the request hung and no symptom came.
**Fix.** A control that disagrees widens the scope by what its story called in vain. Widening by all that it called would also take in its bystanders' callees, at each of up to twelve rounds.
**Test.** `TestAControlNeedsOnlyWhatItsStoryCalled`, of the choice alone. On the rehearsal's recording, all four then gave `cured`.
**Cost.** Such a story is prepared again, three times in the one that was followed: 34 s, where the inconclusive answer took 25.
