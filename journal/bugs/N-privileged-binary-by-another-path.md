# N: a setuid or setcap service that reaches the host folder by another path is left out

State: fixed

**How it showed.** By reading, as a sibling of [K3](K3-service-without-rights.md). With the folder mounted at another path than the agent's, such a service was no hole, even under a running agent.
**Cause.** A privileged binary opened nothing at a path that its caller chose, so it claimed the folder by path alone.
**Fix.** If its real user may search the folder, it also claims it by inode, and marks the file that anyone may write. It still makes no file there.
**Test.** `TestAPrivilegedBinaryIsAHoleByAnyPathAndAfterItsEnd` in `test/conformance`
**Cost.** None.
