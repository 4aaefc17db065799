# N: faults cannot be cleared while the recorders' disks stall

State: fixed

**How it showed.** Found by a review of the audit log. With the file system of a cluster's only recorder frozen, `fault clear` exited 1, and the service went on failing its calls.
**Cause.** A recorder stores the audit entry first. It went on if that failed, but waited for as long as the disk did.
**Fix.** If the entry takes over a second, the clearing is posted without it.
**Test.** `TestAStalledDiskDoesNotKeepFaultsInForce` in `internal/store/recorder`
**Cost.** The entry may then be stored after the faults have ended, and `fault clear` still exits 1 after its time limit if no recorder answers.
**Checked.** With that file system frozen again, the service answered its calls after `fault clear`.
With the file system of all three recorders frozen for 15 s, `fault clear` ended the fault, though it exited 1 with no confirmation. A fault that was applied then failed, and did not begin after the thaw. The audit log had all three entries, and the clearing outlasted a restart of every node.
