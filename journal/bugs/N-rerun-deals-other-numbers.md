# N: a request that the change did not touch gets other random numbers, and nothing says so

State: fixed

**How it showed.** After a delay, the functions that `time.AfterFunc` ran for later requests drew other numbers. So did callers of a shared `rand.Rand`. Neither was listed.
**Cause.** Goroutines that timers start took their streams from one count for the whole process. A shared generator serves its callers in order, and that order is the model's guess.
**Fix.** A timer's stream follows from that of the goroutine which made it. A shared generator must keep its sequence, so the runtime notices when one goroutine draws from it after another, and a rerun lists that as assumed for a process that has left its log. A generator with one user is not listed.
**Test.** `TestRerunChangesJustWhatItIsAskedTo` and `TestRerunListsASharedGenerator` in `test/conformance`
**Cost.** One call for each draw from a `rand.Rand`; 8 bytes for each goroutine and timer, and 16 for each `Rand` of math/rand/v2. Reasoned.
**Checked.** The tests passed 20 of 20 times at a load of 300. `dice` now compares ten numbers of each call where it compared seven, so it is stricter.
