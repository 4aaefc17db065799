# N: a roster's horizon that only another cluster knows makes a false seal

State: fixed

**How it showed.** By reading, and then in a test: time was sealed in which a host that had left answered a recorded process. It needs a roster that [has dropped hosts](N-roster-only-grows.md), and a manifest that is older than another cluster's copy, or that a recorder of 0.3 wrote. No release had this.
**Cause.** The judge merged a few entries of that copy into the manifest, with the copy's horizon. The merge took them for a whole roster, and dropped every host that had left, even one whose addresses were still held.
**Fix.** That merge uses the manifest's own horizon, and so drops nothing.
**Test.** `TestAHorizonThatOnlyAnotherClusterKnowsDropsNoHost` in `internal/seal`
**Cost.** None.
