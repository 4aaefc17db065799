# N: a scan of a cache misses text that began before it

State: open

**How it shows.** A text is split between two reads, over 2 s apart, and a host's scan begins between them. The second read counts as covered, and is no hit. If its segment has no other hit, `history` may leave it out. This was found by reading, and has not been seen in a fleet.
**Cause.** A scan begins 2 s before its time, and a replay at the segment's checkpoint.
**Options.** Scanning from the checkpoint takes several times as long. Treating each stream's first read as a hit if it begins with an end of the text would, by chance, replay most processes.
**Test.** `TestKnownIssueAScanMissesTextThatBeganBeforeIt` in `internal/host/cache`.
