# SB6: one flipped bit in a window's cache condemns the window

State: fixed

**Found by** a test of the workers.

**How it showed.** `check`, `replay` and `find` on an opened window exited 5 until `W/cache` was deleted by hand.

**Cause.** An extension was taken if its manifest and index could be read, and nothing discarded one whose chunks then failed their hashes.

**Fix.** A command verifies an extension before it uses it. A damaged one is written again, with the chunks that are still sound. To repeat the command after a failure instead would have repeated its output.

**Test.** `TestADamagedExtensionIsFetchedAgain` in `internal/window`.

**Cost.** Each command hashes the extensions that it uses once, on all cores.
