# N: a rerun carries bytes that Linux would refuse, and lists nothing

State: fixed

**How it showed.** Found by a review of [the fix for pairs](N-rerun-fails-new-copies-and-pairs.md), which compared what a service printed live and after a delay of 1 µs. A datagram of 70,000 bytes was delivered. A connected UDP socket read a stranger's datagram. A socket pair gave no reset, and ignored a shutdown for reading. A pipe took 200,000 bytes that nobody read.
**Cause.** The model had none of these rules.
**Fix.** The first four follow Linux. Back-pressure is still not modelled, but is listed as assumed where a pipe or a connection holds more unread bytes than Linux does by default; so is a shutdown for reading of an open connection.
**Test.** `TestADatagramIsNotDeliveredIfItIsTooLongOrFromAStranger`, `TestASocketPairEndsAsInLinux` and `TestAConnectionThatHoldsMoreThanLinuxWouldIsAssumed` in `internal/rerun/simkernel`
**Cost.** A connection is looked at after every 16 writes, and a service may have asked for a smaller buffer, so a write that would have waited can still go unlisted. Reasoned.
**Checked.** A tester of the fix shut down one end of a new pair, and sent a datagram of 70 kB, after a delay. The first gave Linux's answers, and the second failed as it should.
