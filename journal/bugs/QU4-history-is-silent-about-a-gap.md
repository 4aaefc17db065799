# QU4: `history` did not name a gap beyond a silence

State: fixed

**Found by** an independent test of the fixes to searches and links.
**How it showed.** A service's recording was turned off 14 s after a request, and before its retry. `history` gave one request and no caveat.
**Cause.** The sweep compared the hosts' scan with the plan's segments, and ignored its gaps.
**Fix.** On each side, `unfinished` names a gap and counts the rest. A gap that began in the last 6 s is taken for the usual lag.
**Test.** `TestAGapBeyondASilenceIsNamed`
**Cost.** Any gap in `--within` now gives a caveat.
