# N-reply-to-a-duplicate-has-no-tag: the reply to a duplicated datagram had no tag

State: fixed

**How it showed.** With tags out of band, and before any release, the reply to a datagram that a fault had duplicated could be stored before its sending.
**Cause.** The second reading has no tag, so the driver concluded that an outside program had taken over the sender's port.
**Fix.** The second reading of a duplicate is no such sign. A reply to a doubtful address gets a tag all the same, and names no reader.
**Test.** `TestInjectedFaultsReproduce` in `test/promises`
**Cost.** None.
