# N: a rerun still shows some names that only the live run made, and lists nothing

State: fixed

**How it showed.** A program changed a folder only if a call succeeded, and a rerun made that call time out. Of 168 ways to change the folder and look at it, in the same life or the next, 23 showed the live run's state with nothing assumed.
They were: a file from `os.WriteFile`, listed by the next life; a name that had been made and removed before the change too; a hard or symbolic link; a file under a folder that was renamed; and a folder that was changed by its absolute path and read by a relative one.
**Cause.** In turn: the next life took a file that might have been there for one that was. A call from before the change counted as one of the rerun. Links were not counted as changes. Only a path's own name was looked up. The working folder is not recorded.
**Fix.** Links, names that are used again and files under a moved folder are undone like other changes. The first and the last cannot be decided from the record, and are stored as assumed. None of the 168 is now wrong with nothing listed.
Two paths may also meet through a symbolic link, a bind mount or the working folder. So a listing is now assumed if it shows a name that only one run changed in another folder of the host, or lacks one that the process has there only in the rerun; and so is a lookup of such a name, or of one that vanished just as the live run removed another. Two folders are known to differ if one holds the other, or if both were listed and their inodes differ.
A name that is first found missing after only the live run removed another is assumed too, since it may be a link to that, or the same name by another process's path; so is a listing that lacks what another process removed only live, unless it lacked that earlier. Names from `mknod`, `link` and `symlink` are undone like the others.
A name that only one run made may be reached through a link that led nowhere before, or by another process's path. So a name that is first found after only the live run made one is assumed, unless its inode last changed before that, and no old folder was moved or link made. A name that is missing after only the rerun made one is assumed too, as is a listing that another process's new name may belong in. Each of the three is one line for a process. A Unix socket's name is in the scratch layer, and counts as made.
Of 100 random programs with links that may lead nowhere, five were wrong with nothing listed before this, and none after. None of 15 reruns of a mesh of services that append to a log has such a line.
**Test.** `TestAListingLacksANameOfTheLiveRunOrSaysSo`, `TestANameThatIsUsedAgainLiveIsNotListed`, `TestTheNextLifeFindsNothingInAFolderOfTheLiveRun`, `TestTwoPathsToOneFolderAreNotSilentlyTakenToDiffer` and the others in `aliases_test.go` and `made_test.go`, in `internal/rerun/simkernel`
**Cost.** A rerun ends early where the next life looks under a folder that only the live run moved away. It no longer does at a file in a folder that only the live run made. Measured on those programs. A process that lists one folder, and removes names from another only live, has one more assumption. So may one that looks for a missing name after such a removal on its host, or once the two runs have made different names there. Reasoned.
**Checked.** A review found that a stepped clock made a new name look old, so that it was not listed. A name's age now allows for an injected step and for one of the host's clock: `TestASteppedClockDoesNotHideANameOfTheLiveRun`. Real services looked through a link at a folder, a file and a Unix socket that only the live run made, and at a folder that only the rerun made; each wrong answer was listed. One that [both runs made, at different times](N-rerun-finds-a-name-too-soon.md) was not. The former known-issue test passes unchanged. `TestALookupIsAssumedIfAnotherPathCouldChangeIt` had the same log as that test and wanted the opposite; with a time in its `stat` it keeps its three expectations, and the new rule cannot satisfy them.
