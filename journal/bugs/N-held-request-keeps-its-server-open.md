# N: `Shutdown` and `IdleTimeout` wait for a request that has not come

State: fixed

**How it showed.** Found by a tester of clients. A POST on a kept-alive connection was 2 s late. Behind a slow proxy, `Shutdown` or an `IdleTimeout` of 1 s closed the connection, and the request was lost. In a rerun the server waited and served it, and nothing was assumed.

**Cause.** A request is held after net/http has read it, when its connection is active and has no idle deadline. [F13](F13-late-http-timeouts.md) had mended only the timeouts of the request itself.

**Fix.** On HTTP/1 the connection gets back its state and its idle deadline for the hold. On HTTP/2 the idle timeout runs on, and GOAWAY refuses the held streams. A request is never delivered once its server has closed the connection, on gRPC too. Where the truth depends on what else was late, a rerun lists its guess ([faults.md](../../docs/faults.md#a-late-request)).

A review of that fix found two more. A request that `drop` had lost still held `Shutdown` and `GracefulStop` open; it now gives the connection back as a held one does, and a draining gRPC server refuses it.
A gRPC request whose client had hung up during the hold was handled after `Stop`, which no longer knew of the connection; `Stop` now ends such calls too.

**Tried.** Delivering before the connection is marked active would spare a `ConnState` hook two calls. But with no fault at all, a request could then be listed as delivered and be dropped by a `Shutdown`.

**Test.** `TestRPCHooks` in `internal/instrument`, with `unseen.go`.

**Cost.** One more reading of the clock whenever an HTTP/2 connection with an idle timeout becomes idle. A live delay can now lose a request, where a real one would. A drop now gives a `ConnState` hook the same two calls. Three more edits must fit grpc-go. Reasoned.

**Checked.** The tester's case passes, and so does F13's. The review compared live faults with stock builds behind a proxy that drops or delays.
After a drop, servers of HTTP/1, HTTP/2 and gRPC had not stopped 8 s after SIGTERM, and now stop at once. The stock ones took 0, 1.1 and 6 s, as that proxy lost their pings' answers too.
A request whose client hung up was handled after `Stop`; now it is lost, as behind the proxy.
With no fault, Go 1.26.8's own tests of net/http (`-short`) and context gave the same verdicts recorded as stock, and replayed.
A second review found [that a lost upload outlasts its fault](N-lost-upload-outlasts-its-drop.md). It loaded servers of HTTP/1, HTTP/2 and gRPC that stopped and started every 0.7 s, by `Shutdown`, `Close`, `Stop` and `GracefulStop`, while callers timed out and hung up.
Drops, delays, resets and duplicates were all in force, in four runs of about 5,000 calls: two with Go 1.26 and grpc-go v1.85, and two with Go 1.27.3 and v1.81.1. A fifth had no fault.
Nothing panicked or hung, no goroutine was left, and a `ConnState` hook saw every connection close, by steps that net/http allows. Each window passed `check` and replayed, and so did a rerun of each of the four. TLS was not tried.
