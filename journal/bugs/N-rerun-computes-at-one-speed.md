# A rerun computed at one speed, whatever the processor

State: fixed

**How it showed.** `TestRerunCarriesOn/pprof` failed in every run on one machine: the server took a third as many messages in the rerun as live. It had failed twice before, with no cause found.
**Cause.** A rerun took 2,048 preemption checks to last 300 µs. This server made 323 in that time. So its background loop ran four times too fast in a rerun. The time that this left unexplained in the recording went into the pace of all other events, 98 µs each, so requests ran three times too slowly. Offload, while it was on by default, had hidden that: stretches were already timed from the recording.
**Fix.** The number of checks in a slice is measured from each process's own slices, the collector's apart. Their time no longer counts towards the pace.
**Wrong guesses.** That the machine had been faster in the middle of the recording; and that the rerun computed too slowly.
**Test.** `TestComputingTakesAsLongAsItDidLive` in `internal/rerun/baseline`, and the test above.
**Cost.** None. One process still has one rate, so two loops that differ in it are both misjudged.
