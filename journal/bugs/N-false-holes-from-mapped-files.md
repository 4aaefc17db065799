# N-false-holes-from-mapped-files: a mapped copy is given up though nobody else changed its file

State: fixed

**How it showed.** A service that had unmapped one file, and still had another mapped, went into a lasting hole when another process wrote to the first. The same could follow its own `utimensat`, if that call became a job.
**Cause.** Fanotify's marks were removed only when no copy was left. And a poll during the job saw a new time that no call had yet accounted for.
**Fix.** A file's mark goes with its last copy, unless that is private and its descriptor closed. Times are not judged while such a job runs (`live/writers.go`).
**Test.** `TestAMappingShowsItsFile` (`mapped-earlier`) in `test/conformance`, and `TestTimesThatAJobOfTheProcessSetsAreNoChange` in `internal/shim/live`
**Cost.** Two more system calls for each `munmap` of a copy (reasoned).
