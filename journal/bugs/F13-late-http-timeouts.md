# F13: a late HTTP message meets the wrong timeouts

State: fixed

**How it showed.** A reply that was 1.5 s late passed a `ResponseHeaderTimeout` of 0.5 s. A late request tripped the server's `WriteTimeout`, was retried, and was handled twice.

**Cause.** A message is held after net/http has read it.

**Fix.** A held or lost reply ends in the transport's own error when its `ResponseHeaderTimeout` is up. The server's read and write deadlines stop while a request is held, and begin again when it is let go. Both hold for HTTP/1 and HTTP/2, live and in a rerun.

**Test.** `TestAFaultDoesJustWhatItsFileSays` in `test/fleet`

**Cost.** One more reading of the clock for each request that has a `ResponseHeaderTimeout`. Reasoned.

**Checked.** The case passes. The code was read, and nothing was found.
