# Q5: a rerun misses a pause that begins in the last second

State: fixed

**How it showed.** The process ran on in the rerun, and nothing was listed.

**Cause.** A silence of under a second at the end was not looked at.

**Fix.** A process that acts in the rerun over 0.1 s after its last recorded event is listed as assumed to have been idle. [A later fix](N-rerun-wakes-a-late-pause.md) tells most such pauses from idleness.

**Test.** `TestAPauseInTheLastSecondIsListed` in `internal/rerun/simkernel`

**Cost.** None.

**Checked.** The test fails with the fix disabled.
