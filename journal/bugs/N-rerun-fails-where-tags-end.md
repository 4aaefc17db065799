# N-rerun-fails-where-tags-end: no rerun is possible after a connection has lost its tags

State: fixed

**How it showed.** Once a tagged connection had been made blocking, or had truncated a packet, every rerun that passed it ended in "the simulation cannot reproduce", even for a change to other processes.
**Cause.** What was read after the tags ended was queued from the start, ahead of the tagged writes that came before it.
**Fix.** Those reads are taken from the log while both processes follow their logs. Otherwise the stream stops after its last tagged write, and the read is listed as unanswered.
**Test.** `TestARerunGetsPastAConnectionWhoseTagsEnded` in `test/conformance`; `TestARerunFollowsAStreamWhoseTagsEnd` in `internal/rerun/simkernel`
**Cost.** None.
**Checked.** The first fix put tagged writes ahead of those reads, and real streams that were made blocking, or sent over a Unix socket, then lost bytes silently in a rerun with a delay of 1 µs. So did carrying the untagged writes by their order. With this fix none of 24 such reruns does.
