# N: a leader that hangs has no deadline

State: fixed

**Found by** reading the code.

**How it showed.** It was not seen on a fleet. In a unit test, a task that hung in its leader's own process held the command for as long as it hung.

**Cause.** A worker vouched for a leader whenever that had tasks under way, and each line that it printed counted as progress, though it was the same line.

**Fix.** A leader is vouched for only until none of its tasks has shown life for ten minutes, and a line that an attempt repeats is no progress. Another machine then leads too.

**Test.** `TestALeaderThatHangsIsGivenUp` in `internal/task`.

**Cost.** None.
