# N: a port that a service with no agent once used makes a hole in another fleet

State: fixed

**How it showed.** A service with no agent called a port, or listened at one and closed it. A recorded process that later listened there, or called an outside peer there, had a hole for as long as that service ran. So did one that called a TCP port with the number of that service's UDP socket. No release had this.
**Cause.** The claims of [S4](S4-host-that-never-joined.md) lasted for the service's life, and a claim to serve named no protocol.
**Fix.** A claim to have dialled has the second of the last dial, and counts only for a listener that was there by then. A connected UDP socket counts while it is open. A claim to serve names its protocol, and is withdrawn once the socket and its connections are closed.
**Test.** `TestAServiceWithNoAgentIsAHoleOnlyAtAnAddressThatItStillServes` and `TestAServiceWithNoAgentIsNoHoleForAListenerThatCameAfterItsCall` in `test/conformance`
**Cost.** Reasoned. A service with no agent takes a mutex at each accept and close, and makes about ten system calls for each UDP or listening socket, and each second for each local address that it keeps dialling. A new claim, or one after a pause, takes 256 more, at most 32 times a second. Sealed time: a port that passes to another process within 1.1 s of a dial, or three flushes of a close, is still taken for the same. So is one whose socket was copied with `File`, and a UDP peer with the port of such a service's TCP listener.
**Checked.** A service with no agent opened and closed 2,700 listeners from three goroutines, with copies, double closes and connections left to the finalizer. It took the time and the heap of its stock build, and one more descriptor.

**In 0.8** the detectors of services with no agent, and their tests, gave way to [the inventory](../inventory.md).
