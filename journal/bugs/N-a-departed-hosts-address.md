# N: an unrecorded machine at a departed host's address stops sealing

State: fixed

**Fix in 0.6.** An address is a host's only while that host is enrolled. Afterwards it is an unknown peer like any other private address, and `peers add` names it, for the past too ([membership.md](../membership.md)). No design can tell a removed host that runs on from another machine at its address, so the refusal until then is intended.
**Test.** `TestAnAddressIsAHostsOnlyWhileItIsEnrolled` in `internal/seal`, and `TestTrafficFromARemovedHostIsNotSealed` in `test/fleet`.

## Up to 0.5

**How it showed.** A host left cleanly, and an unrecorded client then called a recorded service from its address. Every window was refused until someone ran `hosts remove --release-addresses`. An autoscaled network does this by itself.
**Cause.** Traffic from the address of a machine that is not awaited makes time partial ([A1](A1-a-host-can-never-leave.md)), and nothing but an operator ended that.
**Fix.** Once a machine has been gone for `remove_after` on its agent's own farewell, the recorders release its addresses, by a stored decision. A service that starts there later is still shown by its start notice.
**Tried.** What is left is that wait, and a machine that went with no farewell. In one run it was cut off from the recorders and the other agents, so that no [notice](D4-two-hosts-with-one-name.md) came, was removed, and runs on. In the other it died, and an unrecorded machine has its address. Every node sees the same in both, and the first must not be sealed. A time limit would seal the first, so there is none. The wait is the same choice for a machine that left: one that boots again with no agent has no key and no notice, and only its address shows it. `remove_after` sets that wait. Notices were tried as the test of life, and cannot be: their absence is also what a partition looks like. So nothing is left to try.
**Test.** `TestTheAddressOfAMachineThatLeftIsReleased` in `internal/store/roster`, `TestRecordersReleaseTheAddressOfAHostThatLeft` in `internal/store/catalog`; open: `TestKnownIssueAMachineAtARemovedHostsAddressStopsSealing` in `internal/seal`
**Cost.** After that wait, a machine that left and then boots with no agent is as one that never joined ([S4](S4-host-that-never-joined.md)), even if it talks to recorded processes (reasoned).
**Checked.** The argument holds: the machine that runs on may be cut off from every agent, and its tags may be blocked.
