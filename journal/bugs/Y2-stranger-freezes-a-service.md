# Y2: a stranger can freeze a service

State: fixed

**How it showed.** Zeros sent to a companion port held up every other client.
**Cause.** They were tags of empty frames, which the driver read until the socket was empty.
**Fix.** No TCP port speaks tags. The driver stops reading its UDP socket after 64 forged messages or 1,024 replayed ones, and goes back to the service. That falls to 128 while a flood lasts, and to 256 for those that it answers, which include the Hellos of forgotten connections. No answer to another machine is larger than its cause, unless it goes to the connection's own peer. A flood of that port can still make a process lose tags.
**Test.** `TestAFloodOfFalseTagsHoldsNobodyUp` and `TestSocketsAnswerAsInStockGo/listeners` in `test/conformance`; `TestAStrangersMessagesAreWaste` and `TestATagIsInDoubtWhileAFloodIsQueued` in `internal/shim/live`
**Cost.** See [K7](K7-exit-drops-written-bytes.md), which has the costs of sending tags out of band.
**Checked.** A stopped server had its channel filled with 24 MB of junk. It went on serving, but its reads were misordered: see [N-overflowed-tags-invert-order](N-overflowed-tags-invert-order.md).
