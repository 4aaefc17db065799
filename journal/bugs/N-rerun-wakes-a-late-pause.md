# N: a rerun wakes a process whose pause began in the window's last second

State: open

**How it showed.** A service was stopped 0.7 s before a window's end, and stayed stopped. In a rerun it went on printing. This is what remains of [Q5](Q5-pause-in-last-second.md), whose fix lists that as an assumption.
**Cause.** The record cannot tell a short silence at its end from idleness.
**Tried.** Nothing but the listing. Next: have the agent note in its summaries that a process is stopped, or let `pull` keep the time of each process's first event after the window. Until then, pull a window that ends a few seconds later.
**Test.** `TestKnownIssueARerunWakesAProcessThatWasPausedInTheLastSecond` in `test/promises`
**Cost.** None.
