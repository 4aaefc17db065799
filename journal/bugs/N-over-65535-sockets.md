# N-over-65535-sockets: a process with over 65,535 sockets

State: partly fixed

**How it showed.** By reading: beyond that number, `accept` closed a recorded client's connection and returned `ENOMEM`.
**Cause.** The driver had no entry for the socket, and could not strip its tags.
**Fix.** A socket needs no entry to work now, since it carries only the service's bytes. Those beyond the limit are recorded like files, so their traffic replays, but has no tags and is not shown as messages.
**Test.** `TestKnownIssueSocketsBeyond65535HaveNoTags` in `internal/shim/live` shows what remains. The fix itself is by reading: the machines that run the tests allow a process 20,000 descriptors.
**Cost.** None.
