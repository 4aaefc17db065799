# F11: random numbers go to other callers in a rerun

State: fixed

**How it showed.** After a delay of 1 µs, later calls got other rolls, and incidents came and went.

**Cause.** All goroutines drew from one stream, so any change of order dealt the numbers anew.

**Fix.** Each goroutine has its own stream, keyed by its parent's or by the delivery of the request that it handles. A rerun gives a request the key that it had. The same key, in the digest of `getrandom`, gives each caller its recorded bytes. So do the order of maps, the choices of `select`, the seeds of hashes and the names of temporary files, each by a count of the goroutine's own.

**Test.** `TestRerunChangesJustWhatItIsAskedTo` in `test/conformance`

**Cost.** In a recorded process `math/rand`'s own functions use SipHash-1-3 in place of ChaCha8: about 10 ns more for each number, for each new map, and twice that for each range over a map; and 40 bytes for each goroutine. Reasoned.

**Checked.** The order of maps, selects and hash seeds still changed for every later request, and the main goroutine's children shared a count with timers. Both are fixed, and in the test. No two goroutines or lives were found to share a stream: the key is drawn anew in each life. A shared `rand.Rand` follows the order of its callers, as it does live.
