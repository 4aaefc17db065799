# SC16: a reload ends a recorder whose disk is full

State: fixed

**Found by** a test of the operator's tools.

**How it showed.** Another program had filled the recorders' disks, and they went on serving pulls. When `keep_for` was lowered, as the runbook says, all of them exited, and could not start again.

**Cause.** A reload ran the recorder afresh, and opening a disk needs 16 MiB. Any other failure to start with a new config, or to stop with the old one, ended any kind of node too.

**Fix.** A recorder keeps its disk open from one config to the next. A node that fails within two minutes of a reload goes back to the config before, with the new revocations added, and tries again after 20 s, doubling to 15 minutes. A failure to stop is logged.
A recorder that starts on such a disk opens it read-only: the index's files are read in place, and what Pebble writes stays in memory. It opens the disk again once there is room. A file of ballast to delete would not do, since the other program takes that room too.

**Test.** `TestAFullRecorderTakesUpANewConfig` and `TestARecorderStartsOnAFullDisk` in `internal/store/recorder`, and the seeded `TestAReloadEndsNoNode` in `internal/cli`.

**Cost.** A recorder that is taken out of the config and not stopped goes on running with the old one, and logs errors, where it used to exit. A read-only disk whose index is damaged builds one in memory.
