# SH3: story rerun widens to the whole fleet

State: open

**Found by** a test of the real programs.

journal/reruns-at-full-size.md: "A story has some 27 processes whatever the fleet's size." `rerun --help`: `--traffic story` runs the requests "of --about alone".

Here the story passes three processes. But each process also calls a peer from a timer once a second, as a health check, a poller or a cache's refresh does.
`rerun --traffic story` widens again and again until it has the whole fleet, prepares each scope anew, and makes four runs of it at once on one worker.
With 306 processes that was 1,224 replayed processes and 11 GB. Nothing compares a widened scope with the worker's memory before it is fetched.
CONTROL=1 has only the story's first process call from a timer, and rarely. PROCESSES=N changes the fleet's size.

Cause: experiment.tooNarrow (internal/query/verdict/scope.go) asks for the target of every call that no held-back request led to, so any timer's call widens the
scope, and the new process's timers do so again. Scope.widen (internal/query/scope/scope.go) allows that 12 times, with no bound on the size, and calls renew each time.

**Not yet tried.** A timer's call to a process outside the scope needs its recorded answer, and not its target.

**Test.** `test/known/testdata/SH3-story-rerun-widens-to-the-whole-fleet.py`.
