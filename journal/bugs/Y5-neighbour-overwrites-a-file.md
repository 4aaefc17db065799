# Y5: a neighbour makes a service overwrite any file

State: fixed

**How it showed.** A neighbour put a link in place of a listener's entry, and the victim wrote over its target.
**Cause.** The shim followed links in the host folder, and any service could replace any other's files.
**Fix.** The folders are sticky. The shim follows no link there, waits for no pipe, and writes only to a file that it has just made, or that its user owns and that has one name. The agent takes images and binaries only from their process's user.
**Test.** `TestAServiceFollowsNoLinkInTheHostFolder` in `test/conformance`; `TestAnImageOrBinaryOfAnotherUserIsRefused` in `internal/host/hostdir`
**Cost.** A neighbour that takes a file's name first can still cost the victim a checkpoint or its tags. So can the entry that a dead service of another user has left for the same address.
**Checked.** The change was read for siblings, and its case was run again and passed.
