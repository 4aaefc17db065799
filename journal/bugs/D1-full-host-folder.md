# D1: with a full host folder, the agent can never start again

State: fixed

**How it showed.** Rings filled the file system while the agent was down, and it then exited at every start.
**Cause.** It wrote a new bookmark before it freed anything.
**Fix.** The bookmark has two files with reserved space, which are overwritten in turn. One that outgrows them on a full file system is dropped, so that freeing goes on; only an agent that is killed just then reports a hole.
**Test.** `TestTheBookmarkMovesInAFullFolder` in `internal/host/hostdir`
**Cost.** 256 KiB in each host folder.
**Checked.** The change was read for siblings, and its case was run again and passed. The case also times the machine: within 62 s the agent must ship 256 MB, and 20 MB more each second. With three copies on one shared core, it failed 4 of the 8 runs that could be set up. Each time the agent had started once, and said that it had yet to store the last checkpoints. On all cores, at a load average of 100 to 270, it passed 4 of 4.
