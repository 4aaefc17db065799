# QO6: damage that is found after a kill raises no alert

State: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** Synced bytes of a recent pack were overwritten, and the recorder was killed. It stepped over them as it started, and `recorder_damaged_items_total` stayed 0.

**Cause.** All unsound bytes beyond the index were taken for a torn write.

**Fix.** Each stretch of them that is followed by a sound item counts as one damaged item. Damage at the very end of a pack has the same bytes as a torn write, and is only logged.

**Test.** `TestDamageThatIsFoundAtTheStartIsCountedAndATornEndIsNot` in `internal/store/disk`.

**Cost.** A power failure that keeps a later part of the last write, and not an earlier one, now raises the alert too.
