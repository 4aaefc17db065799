# A recorded service's virtual address was listed as an outside peer

State: fixed

**How it showed.** Once, in a sealed window of a Kubernetes node's drain. That window was not examined.
**Cause.** One way to get this was staged: a client dials the address, and the server stops before it accepts. The connection has no other end in any log, so it was outside, and so was its address.
**Fix.** A connection that read nothing is `unknown`, if DNAT has led another at that address to a recorded server. The seal already reasons so.
**Test.** `TestAnUnansweredCallToARecordedServicesAddressIsNotOutside` in `internal/query/inspect`.
