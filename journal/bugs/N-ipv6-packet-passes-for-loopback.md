# N-ipv6-packet-passes-for-loopback: another machine can pass for a peer on this one

State: fixed

**How it showed.** An IPv6 packet with the source `::ffff:127.0.0.1` reached a companion port, and its short tag was taken as one from a peer over loopback. Those have the shortest MAC, and in 0.2 each wrong guess also cost the connection its next tags.
**Cause.** Linux drops IPv4 packets that claim a loopback source, but delivers that IPv6 packet to a UDP socket, and reports the two sources alike.
**Fix.** The channel asks for IPv6's hop limit, which only a real IPv6 packet has, and drops such a packet if its source is an IPv4 address.
**Test.** `TestAnIPv6PacketCannotPassForALoopbackPeer` in `internal/shim/live`
**Cost.** None.
