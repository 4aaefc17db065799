# N: in a rerun, a new file is from 1970 and has the mode 0644

State: fixed

**How it showed.** Found by a review of [the fix for `os.Chmod`](N-rerun-fails-a-chmod.md). A service made a temporary file and looked at it. After a delay of 1 µs it was over 50 years old and had the wrong mode, before and after `Chmod`, and nothing was listed. A service that removes old files would remove it.
**Cause.** A `stat` that the recording lacks was all zeros but for a type, a size and an inode.
**Fix.** The scratch layer keeps the mode and the time of the last write. A change of owner through a descriptor is listed as assumed, as one by name was.
**Test.** `TestANewFileHasItsModeAndTheTimeOfItsLastWrite` in `internal/rerun/simkernel`
**Cost.** None. Where the recording has no `stat` of the file, the umask is taken to be 022 and the owner to be root, and neither is listed: nearly every read of a file asks, and few use the answer.
**Checked.** A tester of the fix compared ten looks at files and folders with Linux's. Six agreed. A folder's time did not move when a name came or went, and a mode of 0 became 0644; both are fixed (`TestAFolderHasTheTimeOfTheLastChangeToItsNames`). The last is like the umask: a file that the recording never looked at, and that `os.WriteFile` replaces, is taken to be new and so to have the mode that was asked for. A second tester changed three folders in nine ways each. The bind of a Unix socket did not move its folder's time, which is fixed and in that test. Each other difference was at a link or a `stat` that was listed as unanswered.
