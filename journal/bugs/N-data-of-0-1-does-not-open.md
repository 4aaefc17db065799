# N-data-of-0-1-does-not-open: later releases refused what 0.1 stored

State: fixed

**How it showed.** From 0.2 on, a window of 0.1 was refused, and so was a pull of time that 0.1 had recorded, though `windows` called that time sealed.
**Cause.** 0.2 changed the digest of a write, the tape's parts of bodies, and which events a tally counts. It raised the versions, and kept no reader for the old ones.
**Fix.** They are read as they are: see [old-formats.md](../old-formats.md). A folder of packs in a later format is refused untouched, where its frames would have passed for damage.
**Test.** `test/releases`, which has a window and a recorder's data from each release; `TestWindowsOfEarlierReleasesReplay` in `test/conformance`; `TestAPartFromRelease01GetsItsMessagesFieldsAndItsPlace` in `internal/replay/driver`; `TestADiskOfALaterFormatIsRefusedUntouched` in `internal/store/disk`
