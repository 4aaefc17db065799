# TD6: a large fleet seals nothing once a group is removed

State: fixed

**Found by** a test of the fixes for removed groups.

**How it showed.** With 50 hosts and an archive, a drained group was removed as soon as `settle` allowed. The recorders then stored no seal, and by the code would not have for 15 minutes.

**Cause.** The sealer and the planners had no stand-in for a removed group, on the guess that the present needs none. But without one, a whole run-up after the group's last summary counts as expired.

**Fix.** They add stand-ins as any reader does.

**Test.** `TestTheArchiveStandsInForAGroup` in `internal/store/catalog`.

**Cost.** They read each removed group's mark every ten minutes.
