# `explain` blamed another story's message

State: fixed

**How it showed.** On a held-back system, once reruns [crossed NATS](../rerun-queues.md). The confirmed cause was a delay of 1.8 s of an earlier member's message. It did cure the symptom, but only by holding up the whole connection.

**Cause.** A verdict's timeline took whatever a dialled connection brings for the answer to its last write. A subscriber's last write may be any earlier work's, and so that became part of the story.

**Fix.** A read that brings a NATS message begins new work. On the same window, the cause is now the story's own request, 50 ms later.

**Test.** `TestAQueuesMessageBeginsNewWork` stages the log. `early_job` in `TestHeldBackBugs`, in `test/verdicts`, shows the fault only if the subscriber wrote to NATS within the window.
