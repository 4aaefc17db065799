# N: a whole pull holds 60 bytes for each message

State: partly fixed

**How it showed.** With one raised stamp, the pairing of a million tagged reads held 60 MB. A whole window of a billion messages would need 60 GB. `pull --part` pairs only the epochs at the window's ends.
**Cause.** A write that rises must take its reads along, so every tagged read becomes an edge of one graph.
**Fix.** Those edges are stored as differences in variable-length numbers, and decoded one at a time as they are applied. They take 4 to 8 bytes each.
**Tried.** A message with no tag, or one to or from the outside, still takes 40 bytes (measured) to about 150, since those are sorted and searched. Next: sweep the logs in order of recorded time, and drop each edge once it is more than 10 s behind the sweep. That changes every step of the pairing.
**Test.** `TestPairingHoldsLittleForATaggedMessage` and, for what remains, `TestKnownIssuePairingHoldsEveryOutsideMessage` in `internal/pairing`
**Cost.** None.
**Checked.** Real windows of bulk transfers and of Larkspur are ordered as before. The writes of a connection on which one was refused are held too, at 32 bytes each.
