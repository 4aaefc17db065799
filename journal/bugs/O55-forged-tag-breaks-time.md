# O55: a forged tag can break ten minutes

State: open

**Found by** a review of the limits that the documents admitted.

**How it shows.** Any recorded service can read the secret of tags. A false stamp that is far ahead breaks up to ten minutes of the process that the tag names. Whoever sees a header's tag can also repeat it, and a shared proxy can pass one to the public.

**Cause.** The seal takes the reader's word for a write's stamp ([S8](S8-spool-of-a-clock-that-was-ahead.md)), and a tag is not bound to its request.

**Tried.** The seal ignored a stamp that lies beyond the run which holds that event. The test below then passed, but the rule failed both ways. A forged number and stamp that agree with the sender's log still broke its time, from 10 s to 590 s. And `TestDisorderMayEndAfterItsHostsLastReport` failed, with time sealed that must not be. So it was dropped.

**Why it is open.** A sure check needs a key for each sender, which was not built. A repeated tag has the same bytes as a proxy's retry, which must stay linked, so no reader can refuse it.

**Test.** `TestKnownIssueAForgedTagBreaksItsSendersTime` in `internal/seal`.
