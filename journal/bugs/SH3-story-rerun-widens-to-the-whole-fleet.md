# SH3: story rerun widens to the whole fleet

State: fixed

**Found by** a test of the real programs.

**How it showed.** The story passes three processes, and each process of the fleet calls a peer from a timer once a second. `rerun --traffic story` widened until it had the whole fleet, and made four runs of it at once on one worker. With 306 processes that was 1,224 replayed processes and 11 GB.

**Cause.** A call to a process that does not run went nowhere. So `tooNarrow` asked for the target of every call that no held-back request had led to, and that one's timers did the same.

**Fix.** A call that the recording has too, with the same method and body at the same time, gets its recorded answer (`simkernel/leftout.go`). The scope grows only for a call that comes of the story, or that passes through one of its processes and has no such twin (`verdict/scopecalls.go`). [The options](../timers-in-a-story.md).

**Test.** `TestATimersCallWidensAStoryOnlyIfTheChangeAltersIt`, with a health check that decides the story's route and an outbox that names no story; `TestACallToALeftOutProcessIsAnsweredOnlyAsItsTwinWas`.

**Cost.** Each run decodes its processes' connections to the others. A timer's call under TLS, or in another protocol, still brings in its target, though not what that one's timers call.
