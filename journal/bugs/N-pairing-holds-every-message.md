# N: a whole pull holds 60 bytes for each message

State: fixed

**How it showed.** With one raised stamp, the pairing of a million tagged reads held 60 MB. A whole window of a billion messages would need 60 GB. `pull --part` pairs only the epochs at the window's ends.
**Cause.** A write that rises must take its reads along, so every tagged read becomes an edge of one graph. So does every message to or from the outside, if several processes share a clock.
**Fix.** Those edges are stored as differences in variable-length numbers, and decoded one at a time as they are applied. A shared clock's edges are merged from each process's packed list, and it drops the stamps that all its readers have passed. A message of either sort then takes 4 to 8 bytes.
An untagged message needs more, since its writes or sends are searched and its links can be refuted. Those are in blocks of 32 rows that are decoded on demand, and the links of only one process are decoded at a time.
On 100 s of the production profile, with 176,000 messages, the live heap at its highest sample fell from 107 to 34 bytes a message. On three such windows, with and without added skew, the links, raises and pairs were the same as before, and the CPU differed by the noise.
**Tried.** An untagged datagram still takes about 130 bytes. Pairing three epochs at a time would bound the memory, but two such passes can pair a connection differently, and then disagree on order; it was not built. Each stamp that rises takes about 50, and while it reads the log of a process built by 0.3 it holds 28 for each outside message. Left to try: sweep the logs in order of recorded time, and drop each edge once it is more than 10 s behind the sweep. That changes every step of the pairing, and was not built, since a mistake there gives a wrong order, where this bug gives a `pull` that must be done in parts.
**Since.** `pull` pairs a long window a minute at a time, and checks each seam ([ordering.md](../ordering.md)). So it holds this for four slices at most, and about 4 bytes a message of results for the whole. `record` does the same (KB38): an hour of 720,000 untagged datagrams took 193 bytes for each at once, and 4 by slices, one at a time. Slices are whole epochs, so a longer `--checkpoint-every` holds more.
**Test.** `TestPairingHoldsLittleForATaggedMessage`, `TestPairingHoldsLittleForAnOutsideMessage` and `TestPairingHoldsLittleForAnUntaggedMessage` in `internal/pairing`; `TestALongRecordingIsNotPairedAllAtOnce` in `internal/record`
**Cost.** None.
**Checked.** Real windows of bulk transfers and of Larkspur were ordered as before by the packing of tagged reads. With the shared clocks packed too, 1,500 random sets of logs gave the same findings as before. On 3 million random events with many raised stamps, the peak fell from 185 to 69 bytes for each outside message (measured). The writes of a connection on which one was refused are held too, at 32 bytes each. In a review, 18,543 steps of an outside client through four hosts of one machine were all stored in order.
