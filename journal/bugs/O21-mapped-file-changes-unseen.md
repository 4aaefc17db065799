# O21: a sealed window diverges if another process changes a mapped file unseen

State: fixed

**Found by** a review of the journal.
**How it showed.** A child ignored the service's lock, and stored to its mapped file on tmpfs. The window was sealed, and its replay exited 4 at the line that printed the value.
**Cause.** The store sets no time of modification, and where fanotify is forbidden nothing reports it.
**Tried.** [K9](K9-mapped-file.md) has the leases and inotify watches, which left cases open and failed other processes' opens. Nothing more was written.
Comparing the copy with the file at each checkpoint comes too late: that time is sealed already, and its payloads were not kept. Comparing at each input reads up to 256 MB, and still misses a store that is read and undone between two inputs. Making no copy leaves bbolt and etcd inexact.
**Fix.** It came with [paging](../file-mappings.md). A file whose time shows no stores is trusted only while a lease has proved that nobody else has it open, and inotify reports each later open. If either cannot be had, the process is at the messages level (`live/sole.go`).
**Test.** `TestAMappingOnTmpfsShowsStoresWhereFanotifyIsForbidden` in `test/conformance` runs the same probe, and also requires the fallback.
**Cost.** A backup of such a file by another process puts the service at the messages level.
