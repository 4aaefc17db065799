# N: in a rerun, a new file is from 1970 and has the mode 0644

State: fixed

**How it showed.** Found by a review of [the fix for `os.Chmod`](N-rerun-fails-a-chmod.md). A service made a temporary file and looked at it. After a delay of 1 µs it was over 50 years old and had the wrong mode, before and after `Chmod`, and nothing was listed. A service that removes old files would remove it.
**Cause.** A `stat` that the recording lacks was all zeros but for a type, a size and an inode.
**Fix.** The scratch layer keeps the mode and the time of the last write. A change of owner through a descriptor is listed as assumed, as one by name was.
**Test.** `TestANewFileHasItsModeAndTheTimeOfItsLastWrite` in `internal/rerun/world`
**Cost.** None. Where the recording has no `stat` of the file, the umask is taken to be 022 and the owner to be root, and neither is listed: nearly every read of a file asks, and few use the answer.
