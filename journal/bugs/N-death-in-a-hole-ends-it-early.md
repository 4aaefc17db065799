# N: the hole of a process that dies in it ends before its lost stamps

State: fixed

**How it showed.** By reading, and then in the test below. A process whose ring was full followed a tag that was 4 s ahead, and was killed. Its hole ended 4 s before the stamps of its last events, so that time could be sealed without them. The simulation misses this, since its processes read nothing in such a hole.
**Cause.** The hole ended at the host's clock. The ring kept the stamp of only the first event that was lost.
**Fix.** The ring also keeps the latest, and the hole lasts until that, or 5 s beyond the death at most. For a service that was built with 0.3 it lasts those 5 s.
**Test.** `TestADeathInAHoleEndsItAfterTheLostStamps` in `internal/host/collect`, and `TestAFullRingTellsTheLatestStampThatItLost` in `test/conformance`
**Cost.** One new word in a ring's header, which an older agent ignores. 5 s more of broken time after a service of 0.3 dies in a hole (reasoned).
**Checked.** By reading: the stamp is in the ring before any write can carry it, and the change only lengthens holes. A hole that ends well after the summary that reports it [could be missed by a later verdict](N-disorder-outlasts-its-hosts-last-report.md), if it was for a far tag.
