# TJ3: adding an archive hides a pin's only copy

State: fixed

**Found by** a test of [the copying of pins](../copying-pins.md).

**How it showed.** A pin was left only as a copy. Once the config had an archive, it was called lost.

**Cause.** Readers looked for copies only if the present config makes them.

**Fix.** They look in any fleet of several clusters, and read a copy beside the archive. It is not itself archived, so `pin list` still says to pull it.

**Test.** `TestAPinOutlivesItsCluster` in `internal/store/catalog`.

**Cost.** One more listing for pinned time, if a group is down or was rebuilt.
