# K7: an exit drops bytes that were said to be written

State: fixed

**How it showed.** A peer that stalled for over 5 s read a shorter stream than the service had written, and then a clean end.
**Cause.** The driver reported a write as whole, buffered what the kernel did not take, and gave up on that 5 s into an exit.
**Fix.** Tags now travel on a UDP socket of their own ([agreeing-on-tags](../agreeing-on-tags.md)). The driver holds no bytes, and a write gets the kernel's result.
**Test.** `TestEveryByteThatWasWrittenOutlivesAnExit` in `test/conformance`
**Cost.** Protocol: `companion_ports` are now UDP ports, and a service that was built by 0.1 exchanges no tags with a new one. Speed: about six more system calls for each tagged message (reasoned). TAGSIZE Exactness: tags that the network drops leave their reads unlinked, and a process that is stopped for over 100 ms inside a write that then fails has a hole.
