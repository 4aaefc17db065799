# N-cpuprofile-replies-meet-checkpoints: `TestExact/cpuprofile` failed by chance

State: fixed

**How it showed.** On a busy machine: "client kept every payload, though its peer was recorded".
**Cause.** The client reads three replies, a second apart, and an epoch is half a second. So all three fall at one point of their epochs, and if a checkpoint is being written there, all are rightly kept. In 40 runs each of 0.1 and of the new code, every reply had its tag, and only those in an epoch's first 65 ms were kept.
**Fix.** The client pauses for 150 ms between profiles, so its replies fall at different points. The test's checks are unchanged.
**Test.** `TestExact/cpuprofile` in `test/conformance`
**Cost.** None.
