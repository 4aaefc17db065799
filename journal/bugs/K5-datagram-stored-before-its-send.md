# K5: a datagram between machines is stored before its sending

State: fixed

**How it showed.** Up to a third of the datagrams between two recorded services were stored as received before they were sent, and `check` passed.
**Cause.** A tag inside a datagram would have corrupted it for an outside reader, so datagrams had tags only where the directory is exact: on one machine.
**Fix.** Tags travel on a socket of their own, where a stale entry does no harm, so agents now spread UDP addresses too. A reply's tag goes to the process whose tag came with the request. A datagram whose tag the network loses is still ordered by the clocks alone (S2).
**Test.** `TestTagsCrossMachinesWithDatagramsAndAfterACut` in `test/fleet`
**Cost.** One more packet for each datagram: 83 bytes of tag where 0.1 added 53 (measured). A starting process now also waits 1.5 s at its first `bind` to a fixed UDP port that other machines can reach, as it does at `listen`.
**Checked.** A burst of datagrams at a stopped server stayed in order. Equal ones could [name the wrong write](N-read-names-the-wrong-write.md). The changed `listeners_test.go` still refuses an unknown protocol, and also checks a UDP entry.
