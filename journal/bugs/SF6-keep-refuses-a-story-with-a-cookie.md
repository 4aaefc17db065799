# SF6: `keep` refused a story whose id came in a cookie

State: fixed

**Found by** a test of `keep`.
**How it showed.** The checkouts named the recorded basket, got 404, and `keep` exited 1.
**Cause.** Ids that a reply had made up were looked for only in its body.
**Fix.** They are also looked for in its cookies' values and its `Location`.
**Test.** `TestALaterRequestNamesTheIDThatThisRunMadeUp`.
**Cost.** None.
