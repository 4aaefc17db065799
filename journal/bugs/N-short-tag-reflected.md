# N-short-tag-reflected: a short tag is valid in both directions

State: fixed

**How it showed.** By reading, and then in a test. Someone on the path between two machines could return a process's own short tag from its peer's address. The process took it for a write of the peer's, so a read could name the wrong event. No release had this, since 0.2 used short tags only over loopback.
**Cause.** The MAC covered the connection's number, which both directions share, and not the handle. A long message also covers its flow.
**Fix.** A short MAC covers the flow too.
**Test.** `TestAShortMessageCannotBeReflectedToItsSender` in `internal/shim/live`
**Cost.** None.
**Checked.** A process with raw sockets sent 39,172 copies of the tags of four services over loopback: as they were, with a bit flipped, to another port, and reflected. No call failed, no read was given a wrong sender, and the window passed `check` and replayed exactly. It was not tried between machines.
