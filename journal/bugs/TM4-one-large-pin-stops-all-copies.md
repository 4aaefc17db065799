# TM4: a pin that does not fit its holder stops every later copy

State: open

**Found by** a test of the fixes to storage.
**How it showed.** With a small disk, a large pin filled the eighth that copies may take. A pin of one second then stayed `not yet copied`, and was lost with its cluster.
**Cause.** The copier has one queue for all pins, and stops at the first refusal, before any mark. It came with [the bound on copies](../copying-pins.md).
**What is left to try.** Copy and mark pin by pin, the smallest first, and have the holder drop the part of one that does not fit. Nothing was tried. Removing the large pin frees its room.
**Test.** `test/known/testdata/TM4-one-large-pin-stops-all-copies.py`, which is expected to fail.
