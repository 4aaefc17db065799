# N: a delayed read finds a Redis key that would have expired

State: fixed

**How it showed.** A key got its time to live before the window. A `GET` hit, and live it missed 1.5 s later. With no scratch copy, that delay gave `persists`, confirmed.
**Cause.** Only an expiry that the window set counted as a write.
**Fix.** A hit that is 0.1 s late is a guess, unless the window set the key, or finds it later still. The verdict's premise now names the server's clock. [What remains](N-rerun-trusts-a-view.md) is a shorter delay, or a write to such a key.
**Test.** `TestWhatElseMakesAGuess` in `internal/rerun/stores`
