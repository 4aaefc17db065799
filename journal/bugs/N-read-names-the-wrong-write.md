# N-read-names-the-wrong-write: a read takes another write's tag

State: fixed

**How it showed.** In three staged situations. Of two equal datagrams, the first named the second's write, if the reader had found its socket empty between the first and its tag. A connection that was reset before it was accepted took the tags of the next from the same port. And bytes were read under the tag of a refused or shortened write whose correction was lost.
**Cause.** Tags are matched to bytes by addresses, offsets and hashes, and where those did not decide, the reader guessed.
**Fix.** It names no write in those cases, and its clock passes every candidate. Equal datagrams are in doubt from a possible loss until their socket is next empty. A connection that has ended gets no tags if an earlier one between its addresses may still be queued. An unsure tag is not used if its bytes differ, or if the channel has overflowed since it came.
**Test.** `TestEqualDatagramsAreNotMistakenForEachOther`, `TestAResetConnectionDoesNotTakeItsSuccessorsTags` and `TestAnUncorrectedTagNamesNoRead` in `test/conformance`
**Cost.** Such reads keep their payloads, and `why` says `unknown` of them; that can befall a quick burst of equal datagrams with no loss at all. One more system call for a datagram that has others queued behind it (reasoned).
