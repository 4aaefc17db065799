# SA3: a paused library-only service makes sealed time impossible to pull

State: fixed

**Found by** a test of the core.

**How it showed.** The seconds in which such a service woke from a pause of over two epochs were called sealed, and refused for the whole fleet.

**Cause.** Its segment began before the evidence did. The obstacle that says so was excused, so nobody read further back, and `Gaps` left it out.

**Fix.** A window reads back for excused processes too, as far as a run-up may reach. What is lacking then is a gap. See [same-evidence.md](../same-evidence.md).

**Test.** `TestEveryReaderHasTheSameEvidence` in `internal/store/catalog`.

**Cost.** Such a window reads the summaries back to the pause, as it does for any other process.
