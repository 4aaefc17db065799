# O52: revoking takes back no key, and the audit log takes a client's word

State: open

**Found by** a review of the limits that the documents admitted.

**How it shows.** A revoked client that still has the bucket's credentials pulls from the archive, and no recorder logs that. A client can also state one window, and fetch another's chunks.

**Cause.** The fleet has one data key, and clients read the bucket themselves. A recorder serves chunks by hash, and a chunk has no time.

**Why it is open.** No fix takes back a key for what is already stored; a new key for later data needs readers that hold several. To log the times of the chunks that were served, the recorder has only the sweeper's date, which is that of the latest summary to name the chunk. A new chunk has none for a minute, and a binary or a base has today's, so an honest pull of last week would be logged as one of today. Logging each chunk's hash is exact, but entries never expire. These designs were only reasoned about; none was built.

**Test.** `TestKnownIssueARevokedClientStillReadsTheArchive` in `internal/store/catalog`; `TestKnownIssueTheAuditLogTakesAClientsWordForItsWindow` in `internal/store/recorder`.
