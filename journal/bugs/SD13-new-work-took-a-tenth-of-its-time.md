# SD13: new computing took an eighth of its time, with no guess

State: fixed

**Found by.** A test that held verdicts against the same change made live.
**How it showed.** A fallback that parses JSON for 0.9 s made its caller time out, live. The rerun answered in time, and confirmed `absent`.
**Cause.** The model counts preemption checks, and the time between two differs fiftyfold between programs.
**Fix.** A process has guessed once its computations of over 2 ms add up to 2 ms more than its recorded ones do by then. A new build's start is exempt until its first message.
The first rule compared each stretch with the longest recorded one. Two known computations that a delay brought together were then a guess, and any long one excused new work in other code. The second counted shorter computations in the recording than in the rerun, so a ticker's added up to an excuse.
**Test.** `TestComputingThatTheRecordingLacksIsAGuess`
**Cost.** Each recorded long computation is allowed one slice of 0.3 ms more, so hundreds of them can still excuse some new work. Such a change gets no verdict, nor does a retry that repeats a long computation. New work in assembly over large buffers makes almost no checks, and is [still not seen](N-rerun-spins-in-assembly.md).
