# A scoped rerun's new checkpoint took the place of a write

State: fixed

**How it showed.** `TestAScopedRerunBeginsAtNewCheckpoints` failed once: `check` called the rerun damaged, since a read named an event that "is not a write".
**Cause.** A new checkpoint replaces the last event of one part of a log. When the agent had flushed just after a write, that was the write, and its reader still named it.
**Fix.** An event that any record names is never replaced; the end of an earlier part is taken. That costs one more pass over the scope's logs.
**Test.** `TestNoCheckpointReplacesAWriteThatIsRead` in `internal/rerun`. The window that had failed also passes.
