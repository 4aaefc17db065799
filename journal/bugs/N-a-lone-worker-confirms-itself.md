# A lone worker confirmed its own divergence

State: fixed

**Found by** a reading of the dealer.
**How it showed.** With one usable worker, a divergence that came of its own memory would have been the verdict, as "repeated on another machine".
**Cause.** A repeat that no other worker can take runs in the dealer's process. That was the leader, on the same worker.
**Fix.** The verdict says if the dealer was the last to find it. The command then leads the replay again, and so repeats it on its own machine. If it lacks the room, it says that only one worker had the divergence.
**Test.** `TestAVerdictSaysIfNoSecondWorkerHadItsDivergence`.
**Cost.** A true divergence on a lone worker is planned twice. What was exact is recalled.
