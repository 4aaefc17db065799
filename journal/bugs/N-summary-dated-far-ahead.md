# N: a host can store chunks that never expire, and fill a recorder's index

State: fixed

**How it showed.** By reading, and then in the tests below. Chunks that a summary dated far ahead stayed for ever, even once the host's certificate was revoked. With `keep_size`, every other window expired before them. A host could also have any number of chunks that do not exist listed as wanted, which no quota counted.
**Cause.** A recorder believed any date in a summary, and any list of ids in `Has`.
**Fix.** An agent's summary that is dated over a day ahead of both of the recorder's clocks is refused as by a full disk, so its agent keeps it. An honest agent ships nothing while its clock is far ahead. `Has` adds nothing to a list of wanted items that has 10,000, which is as many as are fetched in a turn; the agent asks again.
**Test.** `TestASummaryThatWouldNeverExpireIsRefused` and `TestAHostCannotFillTheIndexWithChunksThatDoNotExist` in `internal/store/recorder`
**Cost.** A recorder parses each summary once more (reasoned). What was stored before this fix keeps its date.
**Checked.** A fleet with one host's clock 72 h ahead, and a clock fault of 72 h on another, sealed and replayed exactly. Five million made-up ids in `Has` calls added about 50 MB to a recorder's memory.
