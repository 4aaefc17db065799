# N: a client can fill the audit log, which never expires

State: fixed

**How it showed.** Found by a review of the recorders' limits. A client that gave each call a new purpose had an entry stored for each, on every recorder and for ever: 3,300 entries and 6.5 MB in 10 s, on a very busy machine.
**Cause.** Only equal purposes shared an entry, and the client chooses them.
**Fix.** A recorder logs 500 new purposes of one client at once, and one more every 10 s. Its other pulls are served, and share one entry a minute, which says so. So it still shows who pulled and when.
An injector's entries have no such bound: each stands for faults that it could stop the fleet with, and clearing may not be refused.
**Test.** `TestAClientCannotFillTheAuditLog` in `internal/store/recorder`
**Cost.** Beyond that rate, the log does not say which windows were pulled; that was only ever the client's word. One client can still add about 10,000 entries a day through each recorder, and 500 at each restart of one (reasoned).
**Checked.** The same client made 7,800 calls, which left 503 entries.
By reading only: a pull beyond the bound is still served and logged, and the bound is for each client, so one cannot use up the purposes of another.
