# SB8: a stored result has no state

State: fixed

**Found by** a test of the workers.

**How it showed.** A partial window in which a process went to the messages level was replayed on workers. A replay of the sealed time just before then gave that process a `state_digest` of zeros.

**Cause.** Memory was digested only after a process's last segment in the task. The outcome was stored under a key that does not say whether it was the last.

**Fix.** A task digests every segment that no checkpoint closes, so an outcome depends on its key alone. The command still drops the digest of one that is not the last in its window.

**Test.** `TestAnOutcomeHasItsStateWhateverFollowsItInItsTask` in `internal/replay`.

**Cost.** One more digest for each hole.
