# A rerun ran offloaded goroutines far too slowly

State: fixed

With offload forced on a crowded machine, a rerun of a gRPC server took 96 messages where the live one took 1,339, and its clients gave up.

A rerun times a stretch by its checks, at the mean rate of the recorded stretches near it. That mean counted all the time for which a goroutine was away. A stretch of one check that waited 10 ms for a core
made every check cost milliseconds, even those of a long loop. The log already says which stretches computed for under 60 µs, so those now count for no more than that.

`TestAWaitForAThreadIsNotTakenForComputing` has the arithmetic. `TestRerunKeepsServingOutsideClients/grpc` with `-record=--offload=always` failed in one run of three before the fix.
