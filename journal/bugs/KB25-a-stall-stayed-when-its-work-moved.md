# KB25: a stall stayed when its work had moved

State: partly fixed

**Found by** reading the model of [stalls](../rerun-overload.md).
**Cause.** A rerun keeps each stall at its time, as if the host had caused it. One in the middle of a request's work may have been that work, and would move with it. That was listed, and spoiled no verdict.
**Fix.** A stall of 0.1 s or more in the story's own work is a guess, unless the rerun begins that work at the same time.
**Tried,** on paper. A control with no such stalls would make a true stall of the host look like the cause of every race that it decided. Doubting bystanders' stalls too would take most verdicts on a busy host.
**What is left.** A stall in a bystander's work is kept, though the change may have removed its cause. A rerun of a partial window also goes on beside its gaps. A process with a gap is not run, and what its peers read from it is a guess once they have moved. To refuse instead would leave no rerun in a fleet that loses a host in every window.
**Test.** `TestAStallInTheStorysOwnWorkIsAGuessOnceThatHasMoved`; for what is left, `TestKnownIssueABystandersStallStaysWhenItsWorkMoves`.
**Cost.** A verdict whose story a host's stall happened to hit in mid-work.
