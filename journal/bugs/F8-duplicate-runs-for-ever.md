# F8: the second run of a duplicated HTTP handler never ends

State: fixed

**How it showed.** A streaming handler was left running for each duplicated request, until the process restarted.

**Cause.** The second run had a context that is never cancelled and a writer that never fails.

**Fix.** Both end with the fault or its clearing, or when the run flushes to a client that has gone. The body is copied as the first run reads it, so a request that streams is no longer read to its end first.

**Test.** `TestAFaultDoesJustWhatItsFileSays` in `test/fleet`

**Cost.** Format: the verdict of a duplicate also says how long its fault has left. Reasoned.

**Checked.** The case passes. The code was read, and nothing was found.
