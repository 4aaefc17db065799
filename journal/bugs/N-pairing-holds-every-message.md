# N: a whole pull holds 60 bytes for each message

State: open

**How it showed.** With one raised stamp, the pairing of a million tagged reads held 60 MB. A whole window of a billion messages would need 60 GB. `pull --part` pairs only the epochs at the window's ends.
**Cause.** A write that rises must take its reads along, so every tagged read becomes an edge of one graph.
**Tried.** Keeping only the edges near a raise saves nothing under outside load, which raises stamps everywhere. Next: sweep the logs in order of recorded time, and drop each edge once it is more than 10 s behind the sweep.
**Test.** `TestKnownIssuePairingHoldsEveryMessage` in `internal/pairing`
**Cost.** None.
