# N: every later gRPC call to a peer that is not rerun was a guess

State: fixed

**Who found it.** The soak, in which `TestNoVerdictIsFalse` had no verdict `absent`.
**How it showed.** A harmless delay was `inconclusive`, since a later call to a process at the messages level "was sent something else". That call had the same body, within 0.7 ms of its time. The test met this only if its exact races came just before the inexact ones.
**Cause.** `grpc-timeout` has the rest of a deadline, to the microsecond. And the model gave a call a `Reprise-Tag`, where live its connection's own tags had made that needless.
**Fix.** A write to such a server is the recorded one if its frames differ only in timeouts, within the model's error. A message on a connection that had tags gets no new header.
**Test.** `internal/rerun/simkernel/timeouts_test.go`
**Cost.** Those writes are decoded twice. Behind TLS, or if the frames fall into other writes, the call is still a guess.
