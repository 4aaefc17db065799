# N: faults cannot be cleared while the recorders' disks stall

State: fixed

**How it showed.** Found by a review of the audit log. With the file system of a cluster's only recorder frozen, `fault clear` exited 1, and the service went on failing its calls.
**Cause.** A recorder stores the audit entry first. It went on if that failed, but waited for as long as the disk did.
**Fix.** If the entry takes over a second, the clearing is posted without it.
**Test.** `TestAStalledDiskDoesNotKeepFaultsInForce` in `internal/recorder`
**Cost.** The entry may then be stored after the faults have ended, and `fault clear` still exits 1 after its time limit if no recorder answers.
**Checked.** With that file system frozen again, the service answered its calls after `fault clear`.
