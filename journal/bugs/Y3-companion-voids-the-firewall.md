# Y3: companion ports void a firewall's rules

State: fixed

**How it showed.** A recorded client reached a port that the firewall forbade.
**Cause.** It dialled the companion port instead.
**Fix.** A connection goes to the port that was asked for, and the UDP port carries no service's bytes.
**Test.** `TestSocketsAnswerAsInStockGo/listeners` in `test/conformance`
**Cost.** See [K7](K7-exit-drops-written-bytes.md), which has the costs of sending tags out of band.
**Checked.** Its case was run again and passed. 140,000 random datagrams from another user to a service's UDP port reached no handler, and that time sealed and replayed.
