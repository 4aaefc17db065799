# F10: another host's sidecar answers

State: fixed

**How it showed.** New connections to a local address went to whichever host was listed first.

**Cause.** An exact match of the address ignored the host.

**Fix.** A local address stays on its host if any process there, recorded or not, has had it. Otherwise reaching another host is listed, unless the recording shows that the hosts share a machine.

**Test.** `TestALocalAddressStaysOnItsHost` in `internal/rerun/simkernel`

**Cost.** None.

**Checked.** The case passes, and the test fails with the fix disabled.
