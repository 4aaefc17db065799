# N: `export --mask` shows the rest of a value on a socket after a checkpoint

State: fixed

**How it showed.** By reading, and then in the test below. One write sent `{"cards":[`, and one after the next checkpoint sent `{"digits":"4111"}`, which was shown because it parsed.
**Cause.** Each segment's sockets were masked from a fresh state.
**Fix.** If a piece was shown after an earlier segment had ended inside a value, the export runs again, and withholds that descriptor from that checkpoint on, as it does for output.
**Test.** `TestAValueOnASocketThatACheckpointCutsIsWithheld` in `internal/query/export`
**Cost.** Such an export takes twice as long, and withholds later connections that are given the same descriptor (reasoned).
**Checked.** By reading, the second export withholds every later segment of that descriptor. A checkpoint that falls inside the name itself is not noticed, so a later piece that is whole JSON would be shown; that was not staged.
