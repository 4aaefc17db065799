# N-over-65535-sockets: a process with over 65,535 sockets

State: fixed

**How it showed.** By reading: beyond that number, `accept` closed a recorded client's connection and returned `ENOMEM`. In 0.2 such sockets worked, but had no tags and were not shown as messages.
**Cause.** The driver's table of sockets had a fixed size, and their numbers had 16 bits.
**Fix.** The tables of sockets and of flows grow in steps of 4,096, up to the 1,048,576 descriptors that the driver follows, which is Linux's default for `fs.nr_open`. A socket with a higher descriptor is recorded like a file.
**Test.** `TestSocketsBeyond65535HaveTags` in `internal/shim/live`. It only tells the driver of the sockets, since the machines that run the tests allow a process 20,000 descriptors.
**Cost.** Two `mmap` calls for each 4,096 sockets (reasoned).
**Checked.** The growth of the tables was read through. No real process was tried, since the hard limit on descriptors is 20,000.
