# A lazy window could not be extended over a lost host's time

State: fixed

`rerun` on the window that `history` had written exited 1 with "no cluster of the config names" a chunk. It was seen twice in the production benchmark, which still exited 0.

When a host is lost, its receivers upload the frames that hold its last writes. A pull learns their names from the summaries. An extension reads no summaries, and asks `Process.PlannedChunks`, which left those frames out.
It now yields them. `TestThePlanOfALazyWindowNamesItsUploadedFrames` extends a window from a source that knows only what the plan names.

The benchmark now fails when a command does, unless that refuses unsealed time.
