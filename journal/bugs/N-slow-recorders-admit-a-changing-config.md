# N: A config that was still being written was taken up, if the recorders were slow

State: fixed

**Found by** the whole suite, on an overloaded machine.
**How it showed.** `TestAConfigIsTakenUpOnlyOnceItHasStoppedChanging` got the first of five versions of the file.
**Cause.** The wait for the file to stay the same was measured after the recorders had been asked about it. So the time that they took counted as time in which the file had not changed, though nobody had looked.
**Fix.** The wait ends when the file was last read.
**Test.** That test, whose recorders are now always slow.
**Cost.** None.
