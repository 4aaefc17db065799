# O43: with one recorder dead, a restart of a second stops sealing

State: partly fixed

**Found by** a review of the limits that the documents admitted.

**How it showed.** The recorder had no say in the roster until the dead one was started, so its cluster published no cut.

**Cause.** Only a note in memory tells a restart from a disk that was rolled back, and `--run-dir` had no default.

**Fix.** It defaults to a folder for each data folder under `/dev/shm`, if that is a tmpfs and the folder is the user's alone.

**Test.** `TestTheDefaultRunDirIsInMemoryAndPrivate` in `internal/store/recorder`, and `TestTheRunbookLosesNoSealedTime` in `test/fleet`.

**Cost.** One small file stays in `/dev/shm`. It must be deleted when a machine is restored with its memory, as a `--run-dir` must.

**Left.** A reboot loses the note. The disk may then be a restored one, and the dead recorder the only other to know of a host, so voting could seal without that host. Another cluster is no sufficient witness: it looks every 10 s, and making each join wait for it would stop a cut-off cluster. See `TestKnownIssueARebootedRecorderWaitsForADeadOne`.

**Why no rule can be safe.** Call the dead recorder A, the rebooted one B, and the live one C. In one fleet, A dies and B reboots. In another, A and B are cut off from C and from every host, and admit a new host; then A and that host die, and B is restored to the moment of the cut. B, C and every live agent have the same disks and have heard the same messages in both. A vote is right in the first, and seals without a host in the second.

| Option, on paper | Outcome |
|---|---|
| Vote if B's disk is as high as C's, and every agent agrees with its roster | It fails in the second fleet. Agents' memories already guard the seal against every lesser case. |
| B leaves its height with C as it stops | It covers no crash. And B may restart and go on with A unheard, which makes C's copy stale, unless B then waits for C: so two recorders of three could not start a fleet that was stopped in turn. |
| B and C agree that A's word no longer counts | If C then dies and A returns, sealing stops where today it goes on. |
| A join needs all three, or an agent's word | A host could then not enrol, and would lose events, in faults that cost nothing today. |

Each trades the wait for a false seal or for another wait, so the wait stays. Hosts go on shipping meanwhile.
