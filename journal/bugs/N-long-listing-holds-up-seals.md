# N: one long listing holds up all new seals

State: fixed

**Found by** a lead from an independent test of the operator's tools.

**How it showed.** `windows` over two hours of unjudged time kept new time open for over two minutes.

**Cause.** A recorder judged each request to its end before the next.

**Fix.** Up to four batches of requests take turns, ten minutes of recorded time each.

**Test.** `TestALongStretchDoesNotHoldUpNewSeals` in `internal/store/recorder`.

**Cost.** One more reading of the manifests for each piece.
