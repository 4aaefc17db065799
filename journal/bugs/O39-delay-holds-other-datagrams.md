# O39: a delayed datagram holds up those behind it

State: open

**Found by** a review of the limits that the documents admit.
**How it shows.** A `delay` that names one datagram also delays the next.
**Cause.** The datagram is held by leaving it at the head of the kernel's queue.
**Tried.** Nothing in code. `SO_PEEK_OFF` can read past it, but cannot remove what it reads. The driver would need a queue of its own, with each datagram's control messages, and to report readiness to a service's own epoll set.
**Test.** `TestKnownIssueADelayedDatagramHoldsThoseBehindIt` in `internal/shim/live`
