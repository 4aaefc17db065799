# N: one process that takes no checkpoint breaks all time after 15 minutes

State: partly fixed

**How it showed.** A service with a heap of 64 MB and no `userfaultfd` took no checkpoint after its first. From the fifteenth minute on, no window of the fleet could be pulled.
**Cause.** A run-up was limited to 15 minutes, since retention keeps no more, and one segment that could not be replayed blocked the time for all.
**Fix.** Its cluster publishes a longer run-up, which verdicts and retention already followed. A window holds only what it needs of the old epoch.
**Left.** The run-up has [a limit](../../docs/storage.md#checkpoints) that falls with the size of the fleet. Beyond it that process is missing, and the others need `pull --partial` or `--process`. That is a refusal, and no wrong answer. [verdicts.md](../verdicts.md) has the options.
**Test.** `TestAProcessWithNoRecentCheckpointStaysExact` and `TestBeyondTheLongestRunUpOnlyThatProcessIsMissing` in `internal/seal`; for what is left, `TestKnownIssueALargeFleetCannotKeepAnOldCheckpointExact` there.
