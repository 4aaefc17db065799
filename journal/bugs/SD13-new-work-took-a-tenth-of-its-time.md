# SD13: new computing took an eighth of its time, with no guess

State: fixed

**Found by.** A test that held verdicts against the same change made live.
**How it showed.** A fallback that parses JSON for 0.9 s made its caller time out, live. The rerun answered in time, and confirmed `absent`.
**Cause.** The model counts preemption checks, and the time between two differs fiftyfold between programs.
**Fix.** A process that computes for over 2 ms longer at a stretch than the recording has it do has guessed. A new build's start is exempt until its first message.
**Test.** `TestComputingThatTheRecordingLacksIsAGuess`
**Cost.** Such a change gets no verdict. New work that is shorter than the process's longest recorded stretch is still timed by its checks.
