# N: in a rerun, every bind succeeds

State: fixed

**How it showed.** Found by a review of the fixes for sockets. With a delay of 1 µs, a service that had got "address already in use" for a TCP port, a UDP port and a Unix socket got each of them, and nothing was listed. A service that uses a port as a lock would so run twice. A connection to a Unix socket whose name had been removed was refused, where live it got `ENOENT`.
**Cause.** The model had no case in which `bind` fails, and one error for every closed socket.
**Fix.** An address that the process itself has is in use, unless an option shares it. Other answers follow the recording, and are assumed where another process has a say. The error of a closed Unix socket follows its name.
**Test.** `TestAnAddressThatIsInUseIsRefusedOrListed` and `TestTheNameOfAUnixSocketIsInUseUntilItIsRemoved` in `internal/rerun/simkernel`
**Cost.** None.
**Checked.** A tester of the fix made eight pairs of listeners after a delay, and compared the errors with Linux's. Five agreed. In three, `:80` and `127.0.0.1:80` were both granted, and nothing was listed, since the first is a socket of IPv6. The model now follows `IPV6_V6ONLY`, and lists a socket that is older than the checkpoint, whose option it does not know (`TestASocketOnEveryAddressOfIPv6HasThoseOfIPv4`). A second tester made nine more pairs, across both families, and all agreed. Of five binds beside a socket that was older than the checkpoint, four agreed and the fifth was listed. A dial showed [N-rerun-dials-across-families](N-rerun-dials-across-families.md).
