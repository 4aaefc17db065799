# TB8: `test` gives a new call to another region no time

State: fixed

**Found by** a test of reruns across clusters, against the same delay made live.
**How it showed.** A build whose new call timed out live passed.
**Cause.** A message like no recorded one took the quickest trip from its service, or none.
**Fix.** Between clusters it takes the quickest trip between those, and is a guess if there is none. A kept file's trips gain `from_cluster`.
**Test.** `TestAScriptKnowsHowFarApartItsClustersAre`.
**Cost.** None.
