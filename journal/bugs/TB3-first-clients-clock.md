# TB3: A copy ran on its first client's clock

State: fixed

**Found by** a test across regions with skewed clocks.

**How it showed.** A client whose clock was 100 ms behind stored a key with PXAT. The copy kept it 100 ms too long: a false `absent`.

**Cause.** Nothing shows a store's clock, and the first client's was taken for it.

**Fix.** That clock is taken to be known only to within the skew of the window's clocks, or with WAL, within the quickest commit. On Redis and memcached an answer is a guess that near to a deadline which a client gave as a time, or which a snapshot has. In SQL, a moved read that compares the clock is made again at both ends of that range, and must agree. A write or a transaction that does so is a guess. A control with another clock was rejected: it would need two, and would change the answers that have not moved.

**Test.** `TestADeadlineByAClientsClockIsKnownOnlyToWithinTheSkew`, `TestAComparisonWithTheStoresClockIsKnownOnlyToWithinTheSkew`.

**Cost.** Nothing while the clocks agree to 5 ms. A store whose clock is unlike every recorded process's is still not seen.
