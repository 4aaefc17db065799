# N: one host can stop retention, by naming a chunk that does not exist

State: fixed

**How it showed.** An agent's certificate named a made-up chunk, in a summary or as one that it had saved. Each recorder noted it as wanted, and doubted all its listings until both its peers had denied having it, which is never while one is down. One call can name tens of thousands, and the notes outlast a restart and a revocation. Meanwhile nothing expires, the archive is not sure of its copy, and `audit` exits with 1.
**Cause.** A chunk that was wanted on a host's word counted as an item that the disk had lost.
**Fix.** Such chunks are noted apart, and fetched after the rest. They count against neither listings nor deletion, since no chunk is in a listing. `status` still shows the recorder as catching up, and `settle` waits, until it has asked its peers.
**Test.** `TestAHostCannotMakeRecordersDoubtTheirListings` in `internal/store/recorder`
**Cost.** A new kind of key in a recorder's index. An index of 0.3 is read as it is.
**Checked.** By reading, what is deleted depends only on summaries, pins and the horizon, and a lost one of those still stops deletion. Recorders that 0.3.0 had written were upgraded one at a time; its pinned window still replayed exactly.
