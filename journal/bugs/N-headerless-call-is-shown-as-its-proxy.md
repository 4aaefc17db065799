# N-headerless-call-is-shown-as-its-proxy: a recorded HTTP client with no header is shown as its TCP proxy

State: fixed

**How it shows.** A client that 0.5 built, or whose HTTP library has no hooks, calls a recorded server through a TCP proxy. Its host falls silent, or its log is lost. In a partial window, the server's deliveries then have the proxy as their peer, and are marked `outside`.
**Cause.** `links` doubted a private client of a raw protocol while the window lacked a log, and exempted HTTP and gRPC, since a recorded client sends a header. A client with no header is known only by the digest of its first request, which is in the summary that never came.
**Fix.** A call with no header, from a private address, is `unknown` during a gap that no summary describes, and for `links.Reach` after it. It keeps its address. The exemption remains where the process was only left out, since its summaries were read.
**Cost.** A true outside client at a private address is `unknown` during that time too. The server's record of the two is the same.
**Rejected.** Doubting only the hosts that had such a client before they fell silent: one can start during the silence.
**Test.** `TestAClientBehindARelayIsUnknownIfTheWindowLacksOneThatCouldBeIt` in `internal/query/inspect`, which used to expect the proxy's name.
