# N: three more tests failed by chance

State: fixed

**How it showed.** `TestAProcessKilledWithItsFirstWriterIsNoHole` failed once in 6 runs of its package, and `TestTrafficHasItsStatedShape` once in 7. Two fleets could draw the same addresses, in about one CI run of a hundred.

**Cause.** The first matched a hidden ring that was renamed before it was opened. The second counted retries as traffic, so a stalled machine raised its figure from 75.5 to over 80. Addresses were random, and ports fixed.

**Fix.** Hidden rings are skipped. Larkspur marks a retry, and the calls made in serving it, and the test counts only first attempts, with the same limits: with three pauses of 1.1 s it measures 76.1. A fleet reserves its range of addresses.

**Test.** The tests named above

**After.** At 0f9ad99 both passed 60 runs of 60, beside a full run of CI. So did `TestThePageLeadsFromAShipmentToItsCause` (before: 6 failures in 176) and `TestWhatIsOverdueGoesWhateverElseItsPackHolds` (before: 5 in 205).
Two tests of a payload cache also failed by chance, in work that never landed. Neither they nor that cache are in the project.

**Cost.** None.
