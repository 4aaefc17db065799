# N: a rerun never preempts a goroutine that keeps making calls

State: fixed

**How it showed.** `TestRerunCarriesOn/tls` failed a run of CI: the server took 159 messages after the change, and 490 in the same time live. Nothing was listed as assumed. That window was not kept. Of 96 more, recorded with random pauses, 5 gave from 0.22 to 0.66 of the live count.
**Cause.** The server picks each connection's buffer size at random. In the two of those that were read, one buffer had 4 bytes, so one message took a thousand writes. Live, the goroutine was preempted every 300 µs, and the other connections were served. A rerun preempted only after 2,048 checks *with no question between them*. So a goroutine that kept writing, logging or reading the clock held the thread until it blocked, and all input and timers waited for it. 0.1 to 0.3 have the same model.
**Fix.** Once 300 µs of simulated time have passed since the last poll, the process is preempted at its next check. Such a poll takes only the time of its checks, since the pace of the other events already includes the polls. The five windows now give 0.99 to 1.06. The test is unchanged.
**Test.** `TestAGoroutineThatKeepsAskingIsPreemptedEachSlice` in `internal/rerun/simkernel`
**Cost.** A busy process has one more poll for each 300 µs of a rerun, as it has live. The same change to the same window can give another rerun than 0.3 did. Reasoned.
**Checked.** At first these polls also let an outside client take its next turn. A gRPC server then read several pings before its writer had run, and closed the connection: `TestRerunKeepsServingOutsideClients/grpc` failed in most runs on a quieter machine. A client's turn now comes only at the polls at which it came before. [The pings have an older cause too](N-rerun-sends-pings-before-their-cause.md). Then outside clients of HTTP/1, TLS, HTTP/2, gRPC and duplex streams were rerun with 1 µs, beside a goroutine that made calls for 150 ms of each second. Each request was served within 6 ms of its time, but for [an older bug](N-rerun-stops-a-pipelining-client.md).
