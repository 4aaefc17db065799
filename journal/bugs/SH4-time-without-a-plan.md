# SH4: time that an upload may repair is judged by every command

State: fixed

**Found by** a test of the limits.

**How it showed.** An epoch with a hole had no plan for minutes. Each `open` judged it afresh, and read every host's summaries from then to the present: 5 MB at 45 s and 13 at 130 s, where a plan takes 0.5.

**Cause.** No head was stored while a running host might yet upload a frame. A reader also stopped expecting uploads as soon as its look-ahead passed their deadline, though the present had not.

**Fix.** A manifest has the time of each host's last upload. A head lists the hosts that may upload, and stands until one does. After the deadline it is replaced by one that lists none. No verdict goes by the new field, so one that an older recorder drops only delays a new plan.

**Test.** `TestAPlanThatAwaitsUploadsStandsUntilOneComes` in `internal/store/catalog`.

**Cost.** A broken epoch is judged again after each round of uploads, and once at the deadline. Whoever judges it still lists the whole fleet up to the present, and workers keep no judgement.
