# N-connections-taken-for-a-queue: a burst of new connections makes a hole after one second

State: fixed

**How it showed.** Caused by a fix of [K17](K17-never-leaves-one-core.md), and never released. Given made-up readings of a server that shakes hands on a full core, and keeps up, the gauge left that core after a second, where 0.3.0 waits for `outgrow_after`. A real TLS server on a busy machine did not show it.
**Cause.** Any rise in the number of goroutines was taken for requests that wait. Each connection keeps a few goroutines for as long as it is open.
**Fix.** Each new connection accounts for eight goroutines.
**Test.** `TestABurstOfConnectionsIsNotAGrowingQueue` in `internal/shim/overload`
**Cost.** Requests that pile up behind a worker, each on a new connection, get all cores after `outgrow_after`, as in 0.3.0. Reasoned.
