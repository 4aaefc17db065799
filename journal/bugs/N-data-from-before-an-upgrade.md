# N-data-from-before-an-upgrade: pull writes a window of 0.1's data that no version can read

State: fixed

**How it showed.** After a fleet was upgraded in place, `pull` of earlier time succeeded. `replay` then said to use 0.1, which refuses a window of version 2. A service still built by 0.1 made a hole with no name and no advice.
**Cause.** Recorders keep their data through an upgrade, and `pull` did not look at the images' version. The agent took another version's ring for nonsense.
**Fix.** `pull` refuses such a span, says what to do, and leaves no folder; the stored data is not touched. The hole names the process, and says to build it again.
**Test.** `TestAPullRefusesWhatAnEarlierVersionRecorded` in `internal/window`, `TestAProcessOfAnotherVersionIsNamedWithWhatToDo` in `internal/host/hostdir`
**Cost.** A pull unpacks the head of one image for each process (reasoned). What is wanted of 0.1's data must be pulled with 0.1's client and recorders, best before the upgrade.
