# N-discarded-packet-keeps-its-tag: a packet that a read with no room discards is replayed as the next one

State: fixed

**How it showed.** After `recvfrom` with an empty buffer on a `unixpacket` connection, a sealed window diverged.
**Cause.** The discarded packet was not counted, so each later read took the tag of the packet before it. Packets of one size that begin alike pass the checksum.
**Fix.** Such a read ends the connection's tags, as does one that only measures a packet with `MSG_TRUNC`.
**Test.** `TestSocketsAnswerAsInStockGo/discarded` in `test/conformance`
**Cost.** That connection's later payloads are stored (reasoned).
