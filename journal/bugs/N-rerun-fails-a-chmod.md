# N-rerun-fails-a-chmod: in a rerun, `os.Chmod` and `os.Chown` fail on a file that it made

State: fixed

**How it showed.** Found in trials on unfamiliar services. A log that lumberjack rotated could not be given its owner in a rerun, which makes the rotation fail. The call was listed as unanswered. An atomic write that sets its temporary file's mode by name failed in the same way.
**Cause.** Only the forms that take a descriptor were modelled. Those that take a name needed a recorded call with the same name.
**Fix.** They succeed if the rerun made the file, which is listed as assumed, and fail with `ENOENT` if it has since removed it.
**Test.** `TestTheModeAndOwnerOfANewFileCanBeSet` in `internal/rerun/simkernel`
**Cost.** None.
**Checked.** A real service set the mode of a new file by name and by descriptor. The calls succeeded, but [a later look was wrong](N-rerun-dates-new-files-1970.md). On a name that never existed the call is still unanswered.
