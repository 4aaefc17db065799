# Y12: another user can drive root's debugger

State: fixed

**How it showed.** A user who sent a request to `debug --listen` and closed at once had root dump the process's memory to a path of that user's choice.

**Cause.** Delve looks its caller up in `/proc/net/tcp`, where a socket that has been closed is listed as root's.

**Fix.** Reprise checks the caller itself, before Delve sees the connection: the other end must be established, held open by a process, and this user's.

**Test.** `TestACallerThatHasClosedItsSocketIsNotServed` in `internal/query/debug`

**Cost.** A client that closes or half-closes before it is accepted is not served.

**Checked.** Its case was run again and passed.
