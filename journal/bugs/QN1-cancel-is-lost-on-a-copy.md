# QN1, QN6: a cancel was lost on a scratch copy

State: fixed

**Found by** an independent test of scratch copies.

**How it showed.** An `UPDATE` that a context's timeout cancels live was committed on the copy, and the verdict was confirmed. One cancel over TLS left the store with no copy, for a false reason.

**Cause.** A session forgot its live backend's number at a recorded login, though its client kept that. The shim showed the TLS keys only of a connection that logs in. A statement that is running, and not waiting, cannot be cancelled on a copy at all.

**Fix.** A session answers to both numbers, and the shim shows a cancel's keys. A moved cancel in the middle of a slow statement is a guess, and a recorded one no longer blames the backup.

**Test.** `TestACopyOfPostgresGivesTheRealAnswerOrAGuess`, and `TestWhatIsKept` in `internal/shim/preamble`.

**Cost.** A cancel over TLS needs a service that is rebuilt.
