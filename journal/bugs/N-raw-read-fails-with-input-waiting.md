# N-raw-read-fails-with-input-waiting: a direct read gets EAGAIN from a socket that has input

State: fixed

**How it showed.** The check that database drivers make of an idle connection, one `syscall.Read`, said that a closed one was open. A read also failed just after `poll` had said that it would not.
**Cause.** Once a descriptor was found empty, the runtime answered every read with `EAGAIN` until its next look for input, up to a slice later.
**Fix.** The runtime answers no read. Package poll, which would only wait and try again, leaves that read out, unless its deadline is within two slices.
**Test.** `TestSocketsAnswerAsInStockGo` (`rawread`) in `test/conformance`
**Cost.** One more event for each direct read of an empty descriptor (reasoned).
**Checked.** Direct reads on a Unix stream, and batches on UDP, gave what stock Go did. No way was found by reading for the omitted read to miss a wakeup.
