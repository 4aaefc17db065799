# N: any local user can hang an agent with one datagram

State: fixed

**How it showed.** Found by a review of security. Another user sent a datagram to the agent's contact socket, with a TCP socket attached that had unsent bytes and `SO_LINGER`. The agent hung for as long as that user chose, and nothing was sealed. `--service-users` did not prevent it. The socket for relayed start notices took such datagrams too.
**Cause.** Both sockets are abstract, so they have no permissions. The kernel closes a descriptor that a receiver has no room for in the receiver's thread, and the last close of such a socket waits.
**Fix.** Both sockets refuse descriptors, with `SO_PASSRIGHTS`. Before Linux 6.16 there is no such option, so the agent also signals the thread each millisecond while it receives, which ends the wait.
**Test.** `TestAStrangersLingeringSocketHoldsUpNoCheck` in `internal/host/hostdir`, which turns the option off
**Cost.** Reasoned: one `poll` in place of a `recvmsg` at each check. On an older kernel, a flood of such datagrams can make a check take about a second, and one that is queued on the relay's socket as the agent stops can delay that.
**Checked.** `TestAStrangersLingeringSocketDoesNotHoldUpTheRelay` in `internal/host/agent` shows the same for the relay's socket. By reading, the agent has no other abstract socket. [A flood of plain datagrams can hide a brief service](N-flood-hides-a-service-with-no-agent.md).

**In 0.8** the detectors of services with no agent, and their tests, gave way to [the inventory](../inventory.md).
