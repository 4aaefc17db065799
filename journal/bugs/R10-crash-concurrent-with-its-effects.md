# R10: why calls a crash, a hang-up, a lock or piped output concurrent with its effects

State: fixed

**How it showed.** `why` said `concurrent` of a server's exit and its clients' refused connections and failed writes; likewise of a close and the end of the stream (the `why` half of K6), of `fcntl` locks, and of output that another process read.
**Cause.** `format.Outside` listed the system calls that can carry a cause, and took all others, and all failures, to carry none.
**Fix.** It lists those that cannot, and any other call counts as both a way out and a way in. So do a failed write and a busy lock; output and a close are ways out.
**Test.** `TestEffectsWithNoMessageAreNotConcurrent` in `internal/query/inspect`
**Cost.** `why` says `unknown` more often around new and closed connections. The counts in summaries and tables change their meaning (reasoned).
**Checked.** Of 60 pairs of near events of two independent logging services, all are still concurrent. Of 60 such pairs in Larkspur under load, 53 are unknown, with the old rule and the new alike.
