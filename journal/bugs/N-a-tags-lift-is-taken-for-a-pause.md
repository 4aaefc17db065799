# N: an effect through an outside client is stored before a read that a tag lifted

State: fixed

**How it showed.** In a staged log, a tag lifted a read's stamp by 50 ms, and the process answered an outside client at once. That client called another process of the machine before the first had read its clock again. The call was stored 50 ms before the read.
**Cause.** The fix for [a pause](N-a-pause-raises-the-whole-machine.md) had to guess whether a stamp had gained on its reading by a pause or by a tag.
**Fix.** A process that finds its agent's promise over 5 ms ahead of its reading reads the clock again, so a pause leaves no gain. Its checkpoints say so, and every reading in such a log is taken as it is. The guess remains only for logs of services that were built with 0.3.
**Test.** `TestAPauseDoesNotMakeAStampGainOnItsReading` in `internal/shim/live`; `TestAWriterThatIsHeldUpDoesNotLookPaused` and, for 0.3's logs, `TestAStampThatATagLiftedIsNotTakenForAPause` in `internal/pairing`
**Cost.** One more load of a shared word for each event. A checkpoint's record uses one more field, which 0.3 ignores (reasoned).
**Checked.** With real processes and agents stopped at random on one machine, and with `clock` faults, every window replayed and no step through a file or a client was out of order. So too with services that 0.3 built.
