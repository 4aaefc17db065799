# N: rebuilding one cluster's recorders takes time from the other clusters

State: fixed

**How it showed.** All of one cluster's recorders were lost. During the outage, the other cluster's record could be pulled with `--accept-absent`. Once they were rebuilt, the same time was open for ever, and `windows` called earlier time sealed that `pull` refused.
**Cause.** The surviving agent shipped its spool, whose checkpoints referred to chunks on the lost disks. Its segments then waited for a log that was destroyed, and a segment that waited held back the whole fleet. Stored seals were never compared with what the recorders still had.
**Fix.** A segment that waits for its own host, while that is off the roster, makes time partial and is left out of the window. The first fix did so whomever it waited for, and so called a host absent that had come back with all its logs. Sealed time from before a rebuilt cluster's first summary is `lost`. `pull --partial` fetches the other clusters' part of either.
**Test.** `TestDestroyedTimeIsLostAndTheOtherClusterKeepsItsOwn` in `internal/store/catalog`, and `TestAFencedHostsUnreplayableLogKeepsNothingOpen` and `TestAHostThatCameBackIsNotAbsentForWantOfAnother` in `internal/seal`.
**Limit.** A process that did not keep what it read from the destroyed cluster is missing too, until its next checkpoint. See [verdicts.md](../verdicts.md).
