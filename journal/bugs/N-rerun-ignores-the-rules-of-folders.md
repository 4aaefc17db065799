# N: a rerun removes a folder that is not empty, and takes any two new files for one

State: fixed

**How it showed.** Programs made random calls on files and folders, and a rerun sent each down a branch that the recording lacks. Stock Go ran that branch too. In 6 of 40 the rerun's answer was wrong with nothing listed, and in 4 of 50 whose files were older than the window: `os.Rename` onto a folder succeeded, or a file could not be made in a folder that existed.
Unit tests showed more: `os.Remove` of a full folder succeeded, as did making a file in one that was gone; a new link in a new folder was not found; and the next life was given a name under a folder that only one run had moved.
**Cause.** The scratch layer keeps names flat, and checked nothing about their folders. It gave every file of its own the inode 0, so `os.SameFile` held for any two. It reused a recorded `ENOENT` from before the folder was made.
**Fix.** It answers `ENOTEMPTY`, `EISDIR`, `EINVAL` and `ENOENT` where its names show them, and gives each file an inode. Where it does not know that a folder exists, or is empty, it lists that as assumed. The next life gets a removed name only if the folders above it stayed in place.
**Test.** `TestAFolderThatHoldsAFileCannotBeRemoved` and the others in `folders_test.go`, and `TestTheNextLifeIsGivenNothingUnderAFolderThatOneRunMoved`, in `internal/rerun/simkernel`. None of 160 such programs is now wrong.
**Cost.** One more assumption for a folder that a process first touches by making a name that the recording lacks. Reasoned.
**Checked.** 100 random programs that change folders and look through symbolic links were compared with the stock build. The five that were wrong with nothing listed are right or listed since [the fix for links](N-rerun-shows-live-names-silently.md).
