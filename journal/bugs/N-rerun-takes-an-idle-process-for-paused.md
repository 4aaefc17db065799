# N: a rerun takes an idle process for a paused one

State: fixed

**How it showed.** The case of K13 could not be set up in 2 runs of 9: the server stood still from the delay to the end of the rerun, which was listed as assumed. No release had this.
**Cause.** The fix for [a late pause](N-rerun-wakes-a-late-pause.md) asks a silent process for its last question. Where a log ends, a replay preempts the process at its next check. One that passed a check on its way to a wait therefore seemed not to be waiting.
**Fix.** That replay lets the process make more checks than one slice has, so it comes to its own next question.
**Test.** `TestAProcessThatRunsOnIsNotPreemptedWhereItsLogEnds` in `internal/replay`; `TestRerunWakesAnIdleServerAndListsTheRequestThatWaited` in `test/conformance`. Both windows were rerun, and the server answered.
**Cost.** A process that was paused in the midst of slow assembly [ran on for long](N-rerun-runs-on-in-assembly.md).
**Checked.** A process that was really paused, while computing and while waiting, stayed paused and was listed. The case passed 30 runs of 30.
