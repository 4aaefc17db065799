# N: a flipped bit in an agent's `peers` file keeps its host from ever joining

State: fixed

**How it showed.** After a harsh storm (seed 155788928), one host stayed absent and nothing was sealed again. Its agent said "string field contains invalid UTF-8". A damaged name that was still valid made a fleet that had lost its roster await a host that did not exist.
**Cause.** Every request to join lists the names in that file, which had no checksum. The file is written afresh only once the host is on the roster.
**Fix.** Each line has a CRC-32, and a line that fails it is left out. The other hosts' files name that host too.
**Test.** `TestNoFlippedBitInThePeersFileMakesANewName` and `TestADamagedNameInThePeersFileIsNotSent` in `internal/host/agent`
**Cost.** Format: a file of 0.3 is read as before, and replaced once the host is on the roster. An agent of 0.3 that is given the new form sends names with a tab, which recorders ignore (reasoned).
**Checked.** By reading, a file of 0.3 gives the same names as before, and is replaced at the first look at the board. The tests passed 100 times.
