# X1: a service makes the agent read and delete other files

State: fixed

**How it showed.** A service replaced `binaries` with a link. Emptying `host` killed the agent.
**Cause.** Services could write to the host folder itself and to its page, and the agent went by paths.
**Fix.** Only the agent may write to either. It reaches services' files through descriptors that it opened at its start, and stops if one of those folders is replaced. A ring that it may not open is a hole, and no longer stops its work. Root or the agent's own user can still kill it by emptying the page; it then starts again and reports a hole.
**Test.** `TestAFolderThatIsSwappedForALinkLeadsNowhere` in `internal/host/hostdir`; `TestANeighbourCanNeitherReadNorChangeAServicesFiles` in `test/conformance`
**Cost.** None.
**Checked.** Its change of an existing folder's mode [could have hit `/tmp`](N-agent-locks-others-out-of-tmp.md). Emptying the page needs the agent's own user or root, who can as well kill the agent.
