# TJ5: a pin that was only partly copied is not listed as lost

State: fixed

**Found by** a test of [the copying of pins](../copying-pins.md), which caused it.

**How it showed.** A site was lost before all of a pin was copied. `pin list` exited 0, and awaited a host that had been removed.

**Cause.** A part is lost if its recorders have forgotten a host that it lacks, and the copy's roster had been merged into theirs.

**Fix.** That goes by the recorders' own roster, unless the copy shows that the host was already fenced then.

**Test.** `TestAPinThatWasOnlyPartlyCopiedIsLost` in `internal/store/catalog`.

**Cost.** None.
