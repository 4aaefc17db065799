# N: a request that a rerun delays gets another order of its maps

State: fixed

**How it showed.** Found by a review of recent fixes: `TestRerunChangesJustWhatItIsAskedTo` failed each time. The delayed request's maps had another order, and its hashes other seeds. No release had this.
**Cause.** To list a prompt cancellation as assumed, the shim called `context.AfterFunc` on the goroutine of a held request's handler. That makes a map, whose seed came from [the request's own stream](F11-random-numbers.md).
**Fix.** A goroutine watches the context. It is started without a change to the handler's stream.
**Test.** The same, unchanged.
**Cost.** One goroutine while the handler of a held HTTP request runs. Reasoned.
**Checked.** A tester reran three windows in which held requests were cancelled, over TLS. Each listed the prompt cancellation as assumed, and replayed. The order of maps was not compared again.
