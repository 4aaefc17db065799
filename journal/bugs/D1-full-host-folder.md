# D1: with a full host folder, the agent can never start again

State: fixed

**How it showed.** Rings filled the file system while the agent was down, and it then exited at every start.
**Cause.** It wrote a new bookmark before it freed anything.
**Fix.** The bookmark has two files with reserved space, which are overwritten in turn. One that outgrows them on a full file system is dropped, so that freeing goes on; only an agent that is killed just then reports a hole.
**Test.** `TestTheBookmarkMovesInAFullFolder` in `internal/hostdir`
**Cost.** 256 KiB in each host folder.
**Checked.** The change was read for siblings, and its case was run again and passed.
