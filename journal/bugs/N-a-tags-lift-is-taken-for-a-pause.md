# N: an effect through an outside client is stored before a read that a tag lifted

State: partly fixed

**How it showed.** In a staged log, a tag lifted a read's stamp by 50 ms, and the process answered an outside client at once. That client called another process of the machine before the first had read its clock again. The call was stored 50 ms before the read. No release had this.
**Cause.** The fix for [a pause](N-a-pause-raises-the-whole-machine.md) took the read to be as late as the process's next reading, which a write may take only after its call.
**Fix.** If the next reading is less than half the gain later, there was no such pause, and the event keeps its own reading.
**Tried.** A writer that is held up in its call for over half of such a gain still looks paused. Next: have the shim mark a stamp that a tag lifted, or read the clock before each write.
**Test.** `TestAStampThatATagLiftedIsNotTakenForAPause` in `internal/pairing`; `TestKnownIssueAWriterThatIsHeldUpLooksPaused` there shows what is left
**Cost.** None.
