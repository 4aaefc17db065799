# G6: a write that the kernel refuses seems to succeed

State: fixed

**How it showed.** The first write after `CloseWrite`, or to a Unix socket whose peer had closed, returned success.
**Cause.** The write was recorded as a success before it was made, and the error was kept for the next one.
**Fix.** The service gets the real result. The record is amended in the ring before the agent reads it (`live/amend.go`, `hostdir.Ring.SettledState`).
**Test.** `TestSocketsAnswerAsInStockGo/halfclosed`, `TestSocketsAnswerAsInStockGo/peerclosed` in `test/conformance`; `TestAnAmendmentReplacesItsRecord` in `internal/host/hostdir`
**Cost.** Format: a ring may hold two records with one number. The agent waits up to 100 ms, once, for a process that is stopped inside a write (reasoned).
**Checked.** Writes that the kernel cut short could damage a window: see [N-read-passes-a-short-write](N-read-passes-a-short-write.md).
