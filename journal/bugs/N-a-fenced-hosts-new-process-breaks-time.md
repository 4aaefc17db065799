# N: while a host is only fenced, the readers of its new processes are said to have lost events

State: open

**How it showed.** In a mild storm (seed 622916794), one agent stayed down for ten minutes. `status` and `windows` called some seconds broken, and named processes of three other hosts: `it needs events that were never stored`. Once that agent was back, all of it was sealed.
So it was with two hosts, where one's agent was frozen and its service restarted; with no restart that time was open, as [documented](../../docs/windows.md#the-states-of-a-span).
**Cause.** A process that was born after its host's last summary is an unknown sender. Such a sender is given up once no host is awaited, and a fence makes its host's time partial, and no longer open.
**Tried.** No fix was written. Left to try: await an unknown sender while any host of that time is fenced and has not been removed, as is done [for a cluster](N-emptied-disks-take-back-a-partial-window.md).
**Test.** `TestKnownIssueAReadFromAFencedHostsNewProcessIsCalledLost` in `internal/seal`
**Cost.** None.
