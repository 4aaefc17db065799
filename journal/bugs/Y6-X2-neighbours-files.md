# Y6, X2: a service crashes or steers its neighbours, and reads their memory

State: fixed

**How it showed.** A service of another user emptied the page and the rings, which killed the rest, and read passwords from their images.
**Cause.** Every file in the host folder could be read and written by its whole group.
**Fix.** The group may only read the page. A default ACL leaves each service's files to its own user and the agent's. The Kubernetes example runs as a user of its own, with no capabilities. Root, and services of one user, are not kept apart, as they are not by Linux.
**Test.** `TestANeighbourCanNeitherReadNorChangeAServicesFiles` in `test/conformance`
**Cost.** On a file system with no ACLs, only the agent's user and root can record.
**Checked.** The change was read for siblings, and its case was run again and passed.
