# O43: with one recorder dead, a restart of a second stops sealing

State: partly fixed

**Found by** a review of the limits that the documents admitted.

**How it showed.** The recorder had no say in the roster until the dead one was started, so its cluster published no cut.

**Cause.** Only a note in memory tells a restart from a disk that was rolled back, and `--run-dir` had no default.

**Fix.** It defaults to a folder for each data folder under `/dev/shm`, if that is a tmpfs and the folder is the user's alone.

**Test.** `TestTheDefaultRunDirIsInMemoryAndPrivate` in `internal/store/recorder`, and `TestTheRunbookLosesNoSealedTime` in `test/fleet`.

**Cost.** One small file stays in `/dev/shm`. It must be deleted when a machine is restored with its memory, as a `--run-dir` must.

**Left.** A reboot loses the note. The disk may then be a restored one, and the dead recorder the only other to know of a host, so voting could seal without that host. Another cluster is no sufficient witness: it looks every 10 s, and making each join wait for it would stop a cut-off cluster. See `TestKnownIssueARebootedRecorderWaitsForADeadOne`.
