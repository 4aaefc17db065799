# N-tags-over-16-bytes: tags can take more than 16 bytes a message

State: open

**How it showed.** Causal metadata is promised to take 16 bytes a message at most. Between machines a tag now takes about 40, and a new connection about 350 more. Over loopback a tag takes 10 to 13, and whole fleets in the tests took 13 to 32 for each delivery, where 0.1 is documented as taking 8 to 12.
**Cause.** This is the price of the fixes for K7 and Y1. A tag that may be lost, and that anyone may send, must name its connection and offset and have a MAC.
**Tried.** A short form for loopback, where messages are in order and the source port cannot be forged. Next: send only the low bits of the offset, number and time between machines, and let the MAC cover the rest, which would take about 16.
**Test.** `TestKnownIssueTagsBetweenMachinesAreLarge` in `test/fleet`; `TestTagsOverLoopbackAreShort` in `test/conformance`
**Cost.** None.
**Checked.** No small change brings loopback fleets under 16: a lasting connection is there already, and the excess is the greetings of new connections and the long tags of datagrams, which need a new format.
