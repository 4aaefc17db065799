# R16: what is printed through /dev/stdout is not output

State: fixed

**How it showed.** `replay --logs` and `find` lacked the lines of a service whose log file was `/dev/stdout`.
**Cause.** Only descriptors 1 and 2 were output.
**Fix.** At its first write, a descriptor is compared with those two by device and inode. `/dev/null` does not count. Reruns follow the recording.
**Test.** `TestSearchesSeeAllThatWasSaid` in `internal/instrument`
**Cost.** Three `fstat` calls for each file that is written (reasoned). An Output record's Offset names the standard file.
**Checked.** Its test fails without the fix, and its case passes.
