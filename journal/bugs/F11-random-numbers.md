# F11: random numbers go to other callers in a rerun

State: fixed

**How it showed.** After a delay of 1 µs, later calls got other rolls, and incidents came and went.

**Cause.** All goroutines drew from one stream, so any change of order dealt the numbers anew.

**Fix.** Each goroutine has its own stream, keyed by its parent's or by the delivery of the request that it handles. A rerun gives a request the key that it had. The same key, in the digest of `getrandom`, gives each caller its recorded bytes. The order of maps and the choices of `select` still follow the order of all calls.

**Test.** `TestRerunChangesJustWhatItIsAskedTo` in `test/conformance`

**Cost.** In a recorded process `math/rand`'s own functions use SipHash-1-3 in place of ChaCha8: about 10 ns more for each number, and 24 bytes for each goroutine. Reasoned.
