# N-batch-moves-one-datagram: sendmmsg and recvmmsg move only their first datagram

State: fixed

**How it showed.** `WriteBatch` of x/net sent one datagram of eight, so a service that does not look at the count lost seven. A blocking `recvmmsg` returned early.
**Cause.** The runtime made the call as one `sendmsg` or `recvmsg`.
**Fix.** It makes one for each datagram, and stops where Linux does: at an error, a short send, the timeout, or with `MSG_WAITFORONE` an empty socket. An error that ends a receive early is reported by the next `recvmmsg`.
**Test.** `TestSocketsAnswerAsInStockGo` (`batches`) in `test/conformance`
**Cost.** One more event for a batch that empties its socket (reasoned).
**Checked.** Batches of 1 to 100, with empty and truncated datagrams, several buffers, control messages and a refusing peer, gave what stock Go did, and replayed.
