# N-sender-behind-snat-is-outside: a recorded sender behind SNAT or a TCP proxy can be shown as outside

State: partly fixed

**How it shows.** On a connection that is not HTTP or gRPC, or has no header, the server's reads have the peer `outside`, although a recorded process wrote them. Their bytes are stored, so replay is exact.
**Cause.** The two ends share no address. `pairing` then joins them by a read or write of at least 16 bytes that one client's end and one server's end alone have, and calls the peer `unknown`. Short messages give no such sample, nor do connections that all carry the same bytes.
The seal pairs by the client's port alone. So where SNAT replaces the port, `peers` lists the address as `outside` if it is named or is an enrolled host's, and otherwise as `unknown`.
**Next.** Say `unknown` for every end that shares a sample with some recorded client's, without joining them. An outside probe that sends the same bytes would be `unknown` too.
**Test.** Open: `TestKnownIssueARecordedSenderBehindSNATIsShownAsOutside` in `test/fleet`.
