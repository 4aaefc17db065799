# TM3: a pin's copy lacks the last summary of a long-silent host

State: open

**Found by** a test of the fixes to storage.
**How it showed.** A window that pulled with `--process 'booking-*'` was pinned. With its cluster's recorders gone, the same pull was refused.
**Cause.** That summary says what the host ran. The sweeper keeps it for the pin, but it lies outside the pin's margin, so the copier does not send it and the holder would delete it. The reader must then allow for that host having run any match.
**What is left to try.** Send those summaries too, and name them in the mark so that the holder keeps them. Nothing was tried.
**Test.** `test/known/testdata/TM3-copy-lacks-a-silent-hosts-last-summary.py`, which is expected to fail.
