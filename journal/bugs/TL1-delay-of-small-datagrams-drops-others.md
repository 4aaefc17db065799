# TL1: a delay of many small datagrams dropped others

State: fixed

**Found by** a test of the fix for [a delayed datagram](O39-delay-holds-other-datagrams.md).
**How it showed.** With 2,000 datagrams of 47 bytes a second and 30% delayed by 3 s, 2,800 were picked, 6,200 came late and 4,000 were lost.
**Cause.** Each delayed datagram took a page, so 1,024 reached the bound of 4 MiB. The next waited in the kernel, and those behind it overflowed the socket.
**Fix.** They are packed into pages, at about 100 bytes more than their size. In the same trial none of 24,560 was lost.
**Test.** `TestManySmallDatagramsCanBeDelayed` in `internal/shim/live`
**Cost.** None.
