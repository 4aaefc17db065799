# N: a state is called proved though its checkpoint was not compared

State: fixed

**Found by** reading the code, in a test of the workers.

**How it showed.** It was not seen on a fleet. With a closing checkpoint that cannot be read, a unit test gets a state with no doubt.

**Cause.** A look at a segment first replays it to its end. Only a divergence there left a doubt, and any other failure was forgotten.

**Fix.** A segment that has not passed has its error in each `Moment`, and `as_live` is then `unproved`, with that error.

**Test.** `TestMemoryThatCouldNotBeComparedIsNotVerified` in `internal/replay`.

**Cost.** None.
