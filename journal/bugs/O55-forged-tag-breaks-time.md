# O55: a forged tag can break ten minutes

State: open

**Found by** a review of the limits that the documents admitted.

**How it shows.** Any recorded service can read the secret of tags. A false stamp that is far ahead breaks up to ten minutes of the process that the tag names. Whoever sees a header's tag can also repeat it, and a shared proxy can pass one to the public.

**Cause.** The seal takes the reader's word for a write's stamp ([S8](S8-spool-of-a-clock-that-was-ahead.md)), and a tag is not bound to its request.

**Why it is open.** The seal could ignore a stamp that lies beyond the run which holds that event. But a forger then picks a number and a stamp that agree, and a mistake in that rule would seal effects before their causes. A sure check needs a key for each sender. A repeated tag has the same bytes as a proxy's retry, which must stay linked. These designs were only reasoned about; none was built.

**Test.** `TestKnownIssueAForgedTagBreaksItsSendersTime` in `internal/seal`.
