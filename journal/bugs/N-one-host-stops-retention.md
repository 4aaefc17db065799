# N: one host can keep every recorder from being current

State: fixed

**How it showed.** An agent's certificate asked after a made-up id, and said that it had been saved. Each recorder noted it as wanted, and was not current until both its peers had denied having it, which is never while one is down. One call can name tens of thousands, and the notes outlast a restart and a revocation. Meanwhile no listing is complete, so nothing expires, the archive is not sure of its copy, and `audit` exits with 1.
**Cause.** A recorder took a host's word that an item existed.
**Fix.** It keeps each host's latest such list in memory, and wants only those items that a peer holds.
**Test.** `TestAHostCannotMakeRecordersDoubtTheirDisks` and `TestASavedItemIsWantedOnlyIfAPeerHoldsIt` in `internal/recorder`
**Cost.** One more call to each peer when an agent finds a chunk short of copies (reasoned).
