# O39: a delayed datagram holds up those behind it

State: partly fixed

**Found by** a review of the limits that the documents admit.
**How it showed.** A `delay` that named one datagram also delayed the next, live and in a rerun.
**Cause.** The datagram was held by leaving it at the head of the kernel's queue.
**Fix (KB23).** The driver takes it from the kernel, with its address and control messages, and answers a later read with it (`shim/live/delayed.go`). Its write is named as it is taken, since reading a later datagram drops the tags before it. A rerun puts it back in its inbox by its new time.
With a datagram every 10 ms and a delay of 2 s on 2% of them, just the 7 that were picked came late, and the window replayed and checked.
At first each took a page, so 1,024 of any size reached the bound, and the rest waited in the socket's buffer and overflowed it. A test of the fix found that. They are now packed (`TestManySmallDatagramsCanBeDelayed`).
**Rejected.** `SO_PEEK_OFF` can read past it, and the kernel would then fill in the control messages. But what was read stays in the socket's buffer, so a long delay would drop datagrams that it does not name.
**Left.** The kernel no longer knows of the datagram, and nothing can make an epoll set report a socket that is empty. Adding a descriptor of the driver's with the socket's data would, but the service could not then change or remove its entry. So under the service's own epoll, and for a socket that another descriptor may read, it stays at the head. So does one of a Unix socket with control messages, whose descriptors would be installed early.
**Test.** `TestADelayedDatagramLetsThoseBehindItPass` in `internal/shim/live` and in `internal/rerun/simkernel`; `TestADelayedDatagramIsReadAsTheKernelWouldGiveIt` compares 144 forms of the call with the kernel. What is left is `TestKnownIssueADelayedDatagramHoldsThoseBehindItUnderAnOwnEpoll`.
**Cost.** Up to 4 MiB of the service's memory during such a fault; beyond that, datagrams wait in the kernel as before. A delayed datagram's payload is always stored.
