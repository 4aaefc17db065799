# N: an `error` fault still runs a two-way stream's handler

State: fixed

**How it showed.** The handler of a call with a stream of requests ran, and got the error from its first receive.

**Cause.** Faults were judged only at messages, and such a handler starts before any.

**Fix.** The opening of such a call is a question at the port. It is judged for `error` in place of the first item.

**Test.** `TestAFaultDoesJustWhatItsFileSays` in `test/fleet`

**Cost.** Format: one more event for each call with a stream of requests, and a flag. Reasoned.
