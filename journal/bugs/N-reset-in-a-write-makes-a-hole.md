# N: a large write to a peer that has closed makes a hole

State: fixed

**Found by** Go's own `TestWritevError` in package net, recorded.
**How it showed.** The window was broken: "the kernel cut short a write that had room".
**Cause.** The write's first segment brought a reset, which ended the write. The driver disowns a short write whose tag was sure, since a reader could take later bytes for the rest. No bytes can follow a reset.
**Fix.** A short write on a socket that has hung up is only amended (`shim/live/sure.go`), on one core and on all.
**Test.** `TestAWriteThatAResetCutsShortMakesNoHole` in `test/conformance`. Its case on all cores passed before the fix too.
**Cost.** One `poll` after a short write that was sure.
