# K7: an exit drops bytes that were said to be written

State: fixed

**How it showed.** A peer that stalled for over 5 s read a shorter stream than the service had written, and then a clean end.
**Cause.** The driver reported a write as whole, buffered what the kernel did not take, and gave up on that 5 s into an exit.
**Fix.** Tags now travel on a UDP socket of their own ([agreeing-on-tags](../agreeing-on-tags.md)). The driver holds no bytes, and a write gets the kernel's result.
**Test.** `TestEveryByteThatWasWrittenOutlivesAnExit` in `test/conformance`
**Cost.** Protocol: `companion_ports` are now UDP ports, and a service that was built by 0.1 exchanges no tags with a new one. Speed: about six more system calls for each tagged message (reasoned). Size (measured, bytes of tags for each delivery, 0.1 and now, over loopback): gRPC 2.6 and 5.3; TCP echo 3.9 and 10; HTTP/1 with many new connections 25 and 73; one connection for each message 63 and 188; UDP 53 and 83. Between machines a tag is about 40 bytes (reasoned), and every tag is a packet of its own, whose headers are not counted. So the promise of 16 bytes a message now holds only for busy, lasting loopback connections: see [N-tags-over-16-bytes](N-tags-over-16-bytes.md). Exactness: tags that the network drops leave their reads unlinked, and a process that is stopped for over 100 ms inside a write that then fails has a hole.
**Checked.** Under `up`, with a slow link and skewed clocks: bursts, large writes, copied descriptors, Unix sockets and short connections, with servers stopped for 4 s and clients killed. The windows replayed, but tags out of band had caused [inversions](N-overflowed-tags-invert-order.md) and [wrong links](N-read-names-the-wrong-write.md).
