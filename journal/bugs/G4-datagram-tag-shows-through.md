# G4: the kernel takes a datagram's tag for payload

State: fixed

**How it showed.** `UDP_SEGMENT` cut datagrams at the wrong places, a socket filter read the tag, and `MSG_TRUNC` gave the wrong size.
**Cause.** The tag was inside the datagram.
**Fix.** Tags now travel on a UDP socket of their own ([agreeing-on-tags](../agreeing-on-tags.md)). A datagram is sent and read by the service's own call. The parts of a segmented one [each have a tag](../udp-segments.md).
**Test.** `TestSocketsAnswerAsInStockGo/segments`, `TestSocketsAnswerAsInStockGo/datagramsize` in `test/conformance`
**Cost.** See [K7](K7-exit-drops-written-bytes.md), which has the costs of sending tags out of band.
