# SC7: a mode is forgotten when the recorders restart and the hosts are new

State: fixed

**Found by** a test of the operator's tools.

**How it showed.** Recording was turned off for a service. The fleet was stopped, and started again with new hosts. The service was recorded again, and `mode` listed nothing.

**Cause.** A stored order was served only once a host confirmed it, since the disk may be a backup.

**Fix.** A recorder notes the orders that it serves in `--run-dir`, and serves them again if it has merely restarted and its disk has them all. The roster's note alone would not do: a restart that follows a restore would bring back what the restore had left dormant. After a reboot, which cannot be told from a restore, `mode` names each stored order that is not in force.

**Test.** `TestAModeOutlastsAMereRestartAndIsOtherwiseListedAsDormant` in `internal/store/recorder`.

**Cost.** One more small file in `--run-dir`. If every recorder reboots and no host that knew of an order is left, it must still be given again.
