# N: `--host-dir /tmp` takes every other user's right to write there

State: fixed

**How it showed.** By reading. The fix for [X1](X1-agent-follows-links.md) clears the group's and others' write bits of an existing host folder. Run as root on `/tmp` or `/dev/shm`, that would break the machine's other programs.
**Cause.** Any folder that the agent's user owned was taken over.
**Fix.** A folder that anyone may write to is refused if it is one of the machine's temporary folders, or holds another user's files. An empty volume with that mode is still taken.
**Test.** `TestTheMachinesTemporaryFolderIsNotTakenOver` in `internal/host/hostdir`
**Cost.** None.
