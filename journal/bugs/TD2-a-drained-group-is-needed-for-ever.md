# TD2: `settle` says to keep a drained group for ever

State: fixed

**Found by** a test of the fix for [SC1](SC1-a-pin-is-lost-with-a-removed-group.md).

**How it showed.** The archive had been added after some time had expired. `settle` and `status` said to keep the group, hours after it was copied.

**Cause.** Any gap in the group's archive counted as a reason to keep it, though a gap is what the recorders had lost too.

**Fix.** A group can go once it is copied through its last summary.

**Test.** `TestAGroupIsNeededUntilItIsCopiedWhateverHadExpiredBefore` in `internal/store/catalog`.

**Cost.** None.
