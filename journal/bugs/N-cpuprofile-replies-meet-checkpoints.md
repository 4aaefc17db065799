# N-cpuprofile-replies-meet-checkpoints: `TestExact/cpuprofile` failed by chance

State: fixed

**How it showed.** On a busy machine: "client kept every payload, though its peer was recorded".
**Cause.** The client reads three replies, a second apart, and an epoch is half a second. So all three fall at one point of their epochs, and if a checkpoint is being written there, all are rightly kept. In 40 runs each of 0.1 and of the new code, every reply had its tag, and only those in an epoch's first 65 ms were kept.
**Fix.** The client also makes small requests all through the run, and the test now demands that every read of this program has its tag.
**Test.** `TestExact/cpuprofile` in `test/conformance`
**Cost.** None.
**Checked.** The test itself was wrong: it demanded an unkept payload of three replies, each of which the rule on keeping payloads allows to be kept. The first change, a pause of 150 ms, was not as strict: profiles no longer followed each other at once, a busy machine made only two, and both could still meet checkpoints. It is undone; the profiles are as they were, and load and a check are added.
**Checked.** The second change, by reading. Whether a tagged read is kept depends on the two epochs and never on the profiler, so the old demand could fail with no bug. Lost tags now fail the test for any read, where before they had to be lost for all. No run is sure any more to regenerate a CPU profile itself; `profiles` regenerates the other kinds.
