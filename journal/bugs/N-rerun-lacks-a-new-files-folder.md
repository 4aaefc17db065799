# N: a rerun does not find the folder of a file that it has just made

State: fixed

**How it showed.** A service wrote a file, renamed it, and opened its folder to sync that. The window held no such open, so in a rerun it failed, which was listed as unanswered, and the service exited.
**Cause.** Any path that the recording never looked for was taken not to exist.
**Fix.** The working folder exists, and so does one that holds a file of the scratch layer. Listing it is still unanswered.
**Test.** `TestTheFolderOfANewFileExists` in `internal/rerun/simkernel`
**Cost.** None.
**Checked.** Such a folder could be removed with its file in it, [which is fixed](N-rerun-ignores-the-rules-of-folders.md).
