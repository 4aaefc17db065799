# N: on a shared port, an outside peer's message is shown as a recorded process's

State: fixed

**How it showed.** Found by a review of the fix for [N-fault-misses-a-sender-with-no-tags](N-fault-misses-a-sender-with-no-tags.md), before any release. A recorded client and an unrecorded one sent equal heartbeats from UDP port 7946 of two addresses, to four processes that shared a port. All five of the unrecorded client's were listed as the recorded one's. Over TCP, a recorded client wrote and closed without waiting, and one of two sharers then stopped listening. Of 30 later connections by an unrecorded client from the same ports, 7 were listed as the recorded one's. Both windows passed `check`.
**Cause.** Each sharer gets each tag, and kept those whose bytes had gone to another. A datagram's tag named only its source's port. A client that closes before any answer cannot say which sharers should forget its connection.
**Fix.** The hash in the tag of a datagram to a shared port now covers the source's IP address too. A read there names no write if the tag is over 250 ms older than the moment at which the socket was found to have input. A Hello that is that much older than the connection, by the kernel's `TCP_INFO`, is dropped if its client has closed, and otherwise counts only once the client has answered a challenge. To be misled now, a sharer would need another program to take the same address and port, and the set of sharers to change, all within 250 ms and any error of the clocks.
**Test.** `TestASharerDoesNotTakeTheHelloOfAnEarlierConnection` and `TestASharerDoesNotTakeTheTagOfAnotherSharersDatagram` in `internal/shim/live`
**Cost.** One `getsockname` for each datagram to a shared port. Such a datagram has no tag if its source address is translated, and names no write if its reader is 250 ms late to look at an empty socket, or its sender's clock is that far behind. Reasoned.
**Checked.** In both cases above, each of the unrecorded client's messages is now from `outside`, and each of the recorded one's has its sender.
A second review sent 40 datagrams a second to one and to two sockets with `SO_REUSEPORT`. Left alone, each had its sender. After a pause of 1 s, 35 were from `outside` and marked as of uncertain order, with one socket too; under a delay of 600 ms about 40 were, nearly all of them equal heartbeats. Every window passed `check` and replayed. 0.4.0 had nearly all as from `outside` even when left alone.
