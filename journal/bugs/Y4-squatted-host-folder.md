# Y4: another user reads checkpoints by making the host folder first

State: fixed

**How it showed.** A stranger made the folder with a default ACL, and read a password from a service's checkpoint.
**Cause.** Neither the agent nor a service looked at who owned the folder.
**Fix.** The agent refuses a folder, or anything of its own in it, that another user owns. A service refuses a folder that anyone may write to, or that belongs to neither root, its user nor one of its groups. `deploy/systemd/tmpfiles.conf` makes the folder at boot, so that a member of the group cannot take the name either.
**Test.** `TestAFolderOfSomeoneElsesIsRefused` in `internal/host/hostdir`; `TestAServiceDoesNotRecordToAStrangersFolder` in `test/conformance`
**Cost.** A service that runs as root must now be in the group of an agent that does not.
**Checked.** The change was read for siblings, and its case was run again and passed.
