# TJ4: a pin's copy fills its holder, and outlasts the pin

State: fixed

**Found by** a test of [the copying of pins](../copying-pins.md), which caused it.

**How it showed.** With disks half full, one pin filled both clusters, and no time was sealed. Removing it freed nothing until `keep_for`.

**Cause.** Copies had a host's share, which is four fifths of the free room, and expired by their dates.

**Fix.** They may take an eighth of a disk, and none of its last quarter. They are needed only while they are pinned, so a sweep or two after the removal deletes them.

**Test.** `TestACopyLeavesItsHolderRoomAndGoesWithItsPin` in `internal/store/catalog`.

**Cost.** A pin that does not fit stays `not yet copied`, and the recorders log why.
