# N: a rerun still shows some names that only the live run made, and lists nothing

State: partly fixed

**How it showed.** A program changed a folder only if a call succeeded, and a rerun made that call time out. Of 168 ways to change the folder and look at it, in the same life or the next, 23 showed the live run's state with nothing assumed.
They were: a file from `os.WriteFile`, listed by the next life; a name that had been made and removed before the change too; a hard or symbolic link; a file under a folder that was renamed; and a folder that was changed by its absolute path and read by a relative one.
**Cause.** In turn: the next life took a file that might have been there for one that was. A call from before the change counted as one of the rerun. Links were not counted as changes. Only a path's own name was looked up. The working folder is not recorded.
**Fix.** Links, names that are used again and files under a moved folder are undone like other changes. The first and the last cannot be decided from the record, and are stored as assumed. None of the 168 is now wrong with nothing listed.
Two paths may also meet through a symbolic link, a bind mount or the working folder. So a listing is now assumed if it shows a name that only one run changed in another folder of the host, or lacks one that the process has there only in the rerun; and so is a lookup of such a name, or of one that vanished just as the live run removed another. Two folders are known to differ if one holds the other, or if both were listed and their inodes differ.
**Tried.** What remains leaves no trace in the names: a link whose own name differs from that of its target, which only the live run removed, if the link had not been followed earlier in the window; a name that is missing because another process changed it by another path; and names from `mknod` or the old calls `link` and `symlink`. Doubting every missing name [listed nearly every rerun](N-rerun-assumes-unrelated-names.md). Next: record the device and inode of the folder at each call on a path, and whether a lookup that failed met a link. That costs the service a system call each time.
**Test.** `TestAListingLacksANameOfTheLiveRunOrSaysSo`, `TestANameThatIsUsedAgainLiveIsNotListed`, `TestTheNextLifeFindsNothingInAFolderOfTheLiveRun`, `TestTwoPathsToOneFolderAreNotSilentlyTakenToDiffer` and the others in `aliases_test.go`, and for what remains `TestKnownIssueALinkToANameThatOnlyTheLiveRunRemovedIsBroken`, in `internal/rerun/world`
**Cost.** A rerun ends early where the next life looks under a folder that only the live run moved away. It no longer does at a file in a folder that only the live run made. Measured on those programs. A process that lists one folder, and removes names from another only live, has one more assumption. Reasoned.
