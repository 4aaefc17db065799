# K18: recording holds up a service's start

State: partly fixed

**How it showed.** With no agent, a service started 10 s late, and then ran unrecorded for good. It also waits for its first image, for 2 s at most.
**Cause.** Recording could not begin later in a life, and a life that is not recorded keeps the whole fleet from being sealed. So a service waited for an agent that might be starting.
**Fix.** A service that finds no page begins in a hole, with a private page and the claim of an unrecorded process, and looks for an agent every 100 ms. Once an agent has seen the claim, the service makes its ring, lists its listeners and takes a checkpoint; from then on time is sealed with it. So it starts at once, unless an agent is likely to be on its way: the machine started less than five minutes ago, or an agent is starting or running for that folder.
**Tried.** In those cases it still waits, for up to 10 s. Removing the wait needs no more code, but gives false seals: a host that is new, or that left the roster as it shut down, is awaited by no seal until its agent has joined, so windows would be sealed without a service that ran sooner ([S4](S4-host-that-never-joined.md)). The service cannot tell such a host from a member. The wait for the first image is kept too, since a service that is killed before that image is written would otherwise be a hole; it has not been removed or measured.
**Test.** `TestAServiceThatStartsBeforeItsAgentIsRecordedOnceItComes` in `test/fleet`; `TestAServiceDoesNotWaitWhereNoAgentIsExpected` in `test/conformance`; for what is left, `TestKnownIssueAServiceWaitsForAnAgentThatIsStarting` in `test/fleet`
**Cost.** Reasoned: a service whose agent never comes runs as a recorded one does in a hole, on one core until it outgrows that, where before it was stock Go. Connections that it accepted before its agent came have no tags. On a machine that has long been up, a service that starts just before its host's first agent makes that time partial, where before it waited.
