# S9: frames that end in their own CRC-32C all have one digest

State: fixed

**How it showed.** Replay could not tell such writes apart, and a rerun took one request for another.
**Cause.** The digest was CRC-32C, which is linear.
**Fix.** It is the low 32 bits of XXH64 (`abi.Digest`). It detects accidents, not an attacker.
**Test.** `TestFramesThatEndInTheirOwnCRCHaveDifferentDigests` in `internal/shim/port`
**Cost.** Format: `abi.Version` is 2, so services must be built again, and a window of 0.1 is refused, with the advice to read it with 0.1. The speed is of the same order (reasoned).
**Checked.** The test fails with CRC-32C put back. A fleet was upgraded from 0.1 in place: `pull` wrote a window that neither version could read, which is fixed (N-data-from-before-an-upgrade).
