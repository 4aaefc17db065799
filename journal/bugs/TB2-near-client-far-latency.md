# TB2: A near client's new request took a far region's time

State: fixed

**Found by** a test across regions with skewed clocks.

**How it showed.** A new DEL from Redis's own region took 180 ms, and so missed a race: a false `absent`.

**Cause.** A request with no twin took the median of all clients' requests.

**Fix.** Each sample leaves out its client's round trip, and a new request adds its own. A client whose requests do not prove its distance, or a new build, takes the least of its host or cluster.

**Test.** `TestANewRequestTakesItsOwnClientsRoundTrip`.

**Cost.** None.
