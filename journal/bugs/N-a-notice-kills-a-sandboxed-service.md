# N: a notice kills a service that may not use the network

State: fixed

**How it showed.** Found by a review of the fix for [A1](A1-a-host-can-never-leave.md). A service whose seccomp filter kills it for making an internet socket died of `SIGSYS` once its agent was down, or was slow for an epoch. So did one that started then. Built by 0.4.0, both ran on.
**Cause.** The process dials a recorder to send its standing notice. It was meant to stop once it had installed a filter, but looked only at the calls that the shim models, and `seccomp` is not one. And a filter from before its start was tried with an invalid family of socket, which one that forbids only some families allows. The start notice had that second fault in 0.4.0 too.
**Fix.** Every call of the service is looked at before it is made. The child that tries a filter makes the same sockets as a notice does.
**Test.** `TestAServiceThatMayNotDialSendsNoNotice` in `test/conformance`
**Cost.** Such a process sends no notice, as A1 says. That includes one whose filter kills only for IPv6 (reasoned).
**Checked.** The test's three filters each kill the service without the fix. In a fleet, five ways of installing a filter killed four services before it, and none after.
