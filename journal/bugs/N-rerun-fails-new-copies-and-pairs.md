# N: after a rerun's change, net.FileListener, os.Pipe and socketpair fail

State: fixed

**How it showed.** Found by a developer of reruns. With a delay of 1 µs, 18 calls failed that had not failed live. A restarted service had exited at `net.FileListener`, which the rerun listed as unanswered. A read on the older of two descriptors of one connection waited for ever, and that was not listed.
**Cause.** The model answered `getsockopt` only from the same question on the same descriptor, and a new socket has another number. It had no pipes or socket pairs. It woke only the newest descriptor of a socket. It took a copy of a listener, made before the change, for another socket, so no later client was accepted, and nothing was listed.
**Fix.** A socket's type, family and the options set in the rerun follow from the model. Any other option is that of a recorded socket of the same kind, which is assumed. Pipes and Unix socket pairs carry their bytes, blocking or not. All descriptors of a listener share it, as do those of a datagram socket that were copied after the checkpoint, and input wakes each. A socket with no peer has no peer's address.
**Test.** `TestRerunMakesPipesSocketPairsAndCopiesOfSockets` in `test/conformance`; those in `pairs_test.go` in `internal/rerun/simkernel`
**Cost.** None. A rerun's window does not list the reads of a new pair as deliveries.
**Checked.** Real services used stream, datagram and packet pairs, pipes and a copied listener, live and after a delay of 1 µs. That found [missing rules](N-rerun-ignores-limits-of-sockets.md), and that [every bind succeeded](N-rerun-binds-a-taken-address.md). See also [shared ports](N-rerun-misplaces-datagrams.md).
