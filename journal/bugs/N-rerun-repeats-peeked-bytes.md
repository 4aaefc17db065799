# N-rerun-repeats-peeked-bytes: a rerun delivers twice what was peeked at, and hides truncation

State: fixed

**How it showed.** What a service had read from an outside peer with `MSG_PEEK` came again as data. `MSG_TRUNC` was neither obeyed nor reported, an outside peer's empty packet ended its connection, and descriptors and credentials vanished. Nothing was listed as assumed.
**Cause.** Each recorded read was taken for new input, and the model's `recvmsg` returned no flags.
**Fix.** Peeks are left out of what the outside said. The model reports truncation, and reads on past an empty packet. A read on a Unix socket with room for control messages is listed as an assumption.
**Test.** `TestARerunPeeksAtAndTruncatesAnOutsidePeersPackets` in `test/conformance`
**Cost.** An outside peer's bytes arrive when they were read, and not when they were peeked at (reasoned).
