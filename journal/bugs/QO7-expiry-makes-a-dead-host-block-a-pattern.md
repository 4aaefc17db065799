# QO7: once its last summary expires, a dead host blocks every pattern

State: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A host that ran only `mailer` died. After `keep_for`, `pull --process 'book*'` was refused, for a pinned window and for new time.

**Cause.** Readers learn from a silent host's last summary what it ran, and that summary had been deleted.

**Fix.** It is kept, without its logs, until the host catches up or is removed.

**Test.** `TestASilentHostsLastSummaryIsKept` in `internal/store/recorder`.

**Cost.** One summary for each silent host.
