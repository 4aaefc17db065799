# N: a health check from a process that was left out is taken for another's

State: fixed

**Found by** a rehearsal of the main job, with 600 processes.
**How it showed.** A cure rested on a guess that nginx had passed one booking process's bytes to two others.
**Cause.** A call through a proxy to a process that the scope lacks has no delivery. One from such a process has no send. With the same method, as all health checks have, the two were taken for one message.
**Fix.** A request whose header names its sender can only be that process's.
**Test.** `TestARequestThatNamesItsSenderIsNotTakenForAnothers`.
**Cost.** None.
