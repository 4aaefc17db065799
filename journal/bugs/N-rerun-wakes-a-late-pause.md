# N: a rerun wakes a process whose pause began in the window's last second

State: fixed

**How it showed.** A service was stopped 0.7 s before a window's end, and stayed stopped. In a rerun it went on printing. This is what remained of [Q5](Q5-pause-in-last-second.md).
**Cause.** A log holds only questions that were answered, so a silence at its end looked like idleness unless a message lay unread for a second.
**Fix.** A rerun first replays each process that ends in a silence, and asks what it was waiting for. It was paused if that wait should have timed out, if it was not waiting, or if a message from its own cluster lay unread for 0.1 s. It then stands still, which is listed. A pause in which none of those happened changed nothing that is recorded; the process is listed as taken to be idle, as before.
**Test.** `TestAProcessThatWasPausedInTheLastSecondStaysPaused` in `test/promises`; `TestTheLastQuestionTellsAPauseFromIdleness` and `TestAPauseInTheLastSecondIsFoundByAnUnreadMessage` in `internal/rerun/baseline`
**Cost.** A rerun that reaches such a silence replays up to the window's last epoch once more. Reasoned.
**Checked.** The test is the former known issue, unchanged but for its name.
