# O21: a sealed window diverges if another process changes a mapped file unseen

State: open

**Found by** a review of the journal.
**How it showed.** A child ignored the service's lock, and stored to its mapped file on tmpfs. The window was sealed, and its replay exited 4 at the line that printed the value.
**Cause.** The store sets no time of modification, and where fanotify is forbidden nothing reports it.
**Tried.** [K9](K9-mapped-file.md) has the leases and inotify watches, which left cases open and failed other processes' opens. Nothing more was written.
Comparing the copy with the file at each checkpoint comes too late: that time is sealed already, and its payloads were not kept. Comparing at each input reads up to 256 MB, and still misses a store that is read and undone between two inputs. Making no copy leaves bbolt and etcd inexact.
**Test.** `TestKnownIssueAnUnseenStoreToAMappedFileDiverges` in `test/conformance`. It keeps the demand that [the probes on tmpfs had dropped](../test-review.md#weaker-and-not-restored).
**Cost.** None.
