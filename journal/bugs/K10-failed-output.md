# K10: a failed write to stdout seems to succeed

State: fixed

**How it showed.** A job deleted its only copy and exited 0.
**Cause.** The write is recorded before it is made, so that a kill loses nothing, and the recorded result was the answer.
**Fix.** The service gets the kernel's result. If that differs, the record is amended; or, if the agent has already taken it, a hole begins.
**Test.** `TestFailedOutputIsReported` in `test/conformance`
**Cost.** None.
**Checked.** A 3 MB write, and a broken pipe as stdout, which kills the process as under stock Go. Both replay.
