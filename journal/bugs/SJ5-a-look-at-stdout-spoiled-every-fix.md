# SJ5: `os.Stdout.Stat()` kept any build from a verdict

State: fixed

**Found by.** A trial on outside applications.
**How it showed.** Importing chi's middleware was enough.
**Cause.** A new build's `fstat` of a standard descriptor had no answer.
**Fix.** It gets the old life's answer, or that of a pipe. A sync of one, `umask`, and `/dev/null`, `/dev/stdout`, `/dev/stderr` and `/dev/urandom` work too. inotify still does not.
**Test.** `TestOnlyAFixPassesAKeptIncident`
**Cost.** None.
