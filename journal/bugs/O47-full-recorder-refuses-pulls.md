# O47: a full recorder refuses pulls after 4,000 audit entries

State: fixed

**Found by** a review of the limits that the documents admitted.

**How it showed.** On a disk that stayed full, the 4 MiB that are kept for the audit log ran out, and no pull was served.

**Cause.** Each purpose took an entry a minute.

**Fix.** Once half of that room is used, one entry stands for all of a client's pulls for as long again as the shortage has lasted, and says so. A client then adds about 20 entries in a year.

**Test.** `TestPullsAreServedWhenTheReserveForTheirEntriesIsNearlyUsed` in `internal/store/recorder`.

**Cost.** Those entries name who pulled and in which period, but not the windows.

**Not a bug.** A recorder whose index meets a limit on file size exits with an error, as for any failed disk. Nothing is lost, its peers serve, and the index is rebuilt at the next start.
