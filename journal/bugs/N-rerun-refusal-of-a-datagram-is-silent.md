# N-rerun-refusal-of-a-datagram-is-silent: a rerun says that a server refused, where it was silent

State: fixed

**How it showed.** Found in trials on unfamiliar services. After a timeout, a client made a new gRPC connection to `localhost`. Live, its retry succeeded. In a rerun it printed nothing more, and the list of what was unanswered said that the DNS server had refused.
**Cause.** gRPC asks DNS for a service config, and waits for the answer. A datagram to an address that the recording does not know was dropped, so that took all of the resolver's timeouts.
**Fix.** The connected socket that sent it reads `ECONNREFUSED`. It is still listed as unanswered.
**Test.** `TestAnUnknownServerRefusesADatagram` in `internal/rerun/simkernel`
**Cost.** None.
**Checked.** A real service sent to an unknown port only in the rerun. It read the refusal, which was listed.
