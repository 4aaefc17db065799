# N-database-on-tmpfs-is-unrecorded: bbolt on tmpfs is one long hole in a container

State: fixed

**How it showed.** With fanotify forbidden, as the usual seccomp filters have it, bbolt on tmpfs was in a hole from its first `mmap`. So it was anywhere if the service had the file open twice, as after `os.Create` with no `Close`. 0.3.0 recorded both exactly. No release had this bug.
**Cause.** A fix of [K9](K9-mapped-file.md) refused a copy wherever it could not prove that there was no other writer.
**Fix.** A copy is refused only on evidence of another process (`live/tmpfs.go`). Where there can be none, the lock is trusted, as in 0.3.0.
**Test.** `TestADatabaseOnTmpfsIsExact` and `TestADatabaseOnTmpfsIsExactWhereFanotifyIsForbidden` in `test/conformance`
**Cost.** That part of K9 was open again, and its page says what is left; a copy is now also refused where there is neither fanotify nor inotify. It needs a process that stores to the file in spite of the lock.
