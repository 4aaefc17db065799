# N: a recorder that cannot delete advises a lower `keep_for`

State: fixed

**Found by** reading the fixes of 0.9.

**How it showed.** A recorder that starts on a disk which another program has filled opens it read-only. `status` and the agents' logs said to keep less, which frees nothing then, and gives up windows on its peers.

**Cause.** It used the words of a disk that is merely full.

**Fix.** Both now say to enlarge the disk, or to remove other files.

**Test.** `TestARecorderThatStartsOnAFullDiskAsksOnlyForRoom` in `internal/store/recorder`.

**Cost.** None.
