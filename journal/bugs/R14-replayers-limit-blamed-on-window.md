# R14: the replaying machine's limit is blamed on the window

State: fixed

**How it showed.** Under `ulimit -d` a good window was called damaged (exit 5), and under `ulimit -v` it diverged (exit 4).

**Cause.** A process that was refused memory in a replay exited as for a malformed tape, or went on to report that it was out of memory, which its log does not hold.

**Fix.** A refusal in the restore, or one that is followed by a question that the log does not answer, ends the process with a code of its own. `replay` exits 1, and names the limits.

**Test.** `TestThisMachinesLimitIsNotBlamedOnTheWindow` in `internal/cli`

**Cost.** None.

**Checked.** Its case was run again and passed.
