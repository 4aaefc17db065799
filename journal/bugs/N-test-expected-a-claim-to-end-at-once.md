# N: a test expected a claim to end with its process's exit

State: fixed

**How it showed.** `TestAServiceThatLeavesNoRingWhileTheAgentIsDownIsAHole` failed a run of CI at 23ee17f, and then 19 times in three short batches beside similar tests. Each time the agent saw the service twice, and never missed it.
**Cause.** Since [K3](K3-service-without-rights.md), root's claim is held by an asynchronous poll. It was still there for 60 to 110 ms after the exit, which only lengthens the hole.
**Fix.** The test waits until no claim is left, and then makes the same checks. So the first sighting must now come from the note.
**Test.** That one, which then passed 133 runs of 133 beside the same tests.
**Cost.** None.
